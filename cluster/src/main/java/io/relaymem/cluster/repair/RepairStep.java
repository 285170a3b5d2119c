package io.relaymem.cluster.repair;

import org.jspecify.annotations.Nullable;

/**
 * One step towards a quorum.
 *
 * @param description an imperative sentence without its period
 * @param action performs the step; null if only the operator can, or if the step may lose data
 * @param startsNode whether the node runs after {@code action}
 */
public record RepairStep(String description, @Nullable Runnable action, boolean startsNode) {
    static RepairStep ofOperator(String description) {
        return new RepairStep(description, null, false);
    }
}
