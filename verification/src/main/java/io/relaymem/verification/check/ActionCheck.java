package io.relaymem.verification.check;

import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.model.ClusterHistory;
import java.util.List;

/** The check of a promise about one kind of action. It applies only to a history that has such an action. */
abstract class ActionCheck<T extends ActionResult> extends PromiseCheck {
    final List<T> actions;

    ActionCheck(Promise promise, ClusterHistory cluster, Class<T> actionType) {
        super(promise, cluster);
        actions = cluster.getActionResults(actionType);
    }

    @Override
    final boolean isApplicable() {
        return !actions.isEmpty();
    }
}
