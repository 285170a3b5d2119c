package io.relaymem.simulator.request;

import io.relaymem.server.request.RecallCondition;

/** Records in {@code call} whether {@code condition} has asked for a provisional reply. */
record ObservedCondition(RecallCondition condition, Call call) implements RecallCondition {
    @Override
    public Action poll(long nowNanos) {
        Action action = condition.poll(nowNanos);
        call.provisional = action == Action.ANSWER_PROVISIONALLY;
        return action;
    }

    @Override
    public long getDeadlineNanos() {
        return condition.getDeadlineNanos();
    }

    @Override
    public long getAwaitedIndex() {
        return condition.getAwaitedIndex();
    }
}
