package io.relaymem.simulator.request;

import io.relaymem.server.request.RecallGate;

/** Records in {@code call} whether {@code gate} has asked for a provisional reply. */
record ObservedGate(RecallGate gate, Call call) implements RecallGate {
    @Override
    public Action poll(long nowNanos) {
        Action action = gate.poll(nowNanos);
        call.provisional = action == Action.ANSWER_PROVISIONALLY;
        return action;
    }

    @Override
    public long getDeadlineNanos() {
        return gate.getDeadlineNanos();
    }

    @Override
    public long getAwaitedIndex() {
        return gate.getAwaitedIndex();
    }
}
