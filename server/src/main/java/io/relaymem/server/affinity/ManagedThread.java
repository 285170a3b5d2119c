package io.relaymem.server.affinity;

import java.io.IOException;
import java.util.BitSet;

/** Sets the CPUs of one thread according to its role. */
final class ManagedThread {
    private static final int NO_CPU = -1;

    /** A new thread has its creator's name until it runs, so the name is read again in this many updates. */
    private static final int NAME_READ_COUNT = 3;

    private final int threadId;
    private final KernelThread thread;
    private final CpuClaims claims;
    private final PinningPolicy policy = new PinningPolicy();
    private ThreadRole role = ThreadRole.OTHER;
    private int nameReadCount;
    private int claimedCpu = NO_CPU;
    private long claimNanos;

    /** The CPUs that the process may use, those among them that no process has claimed, and those that this one has. */
    record Cpus(BitSet allowed, BitSet free, BitSet own, boolean oversubscribed, boolean hasBacklog, boolean starting) {
        BitSet getFreeOrAllowed() {
            return free.isEmpty() ? allowed : free;
        }
    }

    ManagedThread(int threadId, CpuClaims claims) {
        this.threadId = threadId;
        this.thread = new KernelThread(threadId);
        this.claims = claims;
    }

    boolean hasBacklog() {
        return role == ThreadRole.BACKGROUND && policy.hasBacklog();
    }

    boolean isBusy() {
        return policy.isBusy();
    }

    void addClaimedCpu(BitSet cpus) {
        if (claimedCpu != NO_CPU) {
            cpus.set(claimedCpu);
        }
    }

    /** Also undoes the affinity that a thread inherits from a pinned one. */
    void updateAffinity(Cpus cpus) throws IOException {
        if (nameReadCount < NAME_READ_COUNT) {
            nameReadCount++;
            role = ThreadRole.fromName(thread.readName());
            SchedulerCalls.setTimeSlice(threadId, role.sliceNanos);
        }
        if (cpus.starting && threadId != SchedulerCalls.FIRST_THREAD_ID) {
            thread.setCpus(cpus.getFreeOrAllowed());
            return;
        }
        thread.setCpus(
                switch (role) {
                    case EVENT_LOOP -> chooseLoopCpus(cpus);
                    case BACKGROUND -> chooseBackgroundCpus(cpus);
                    case OVERFLOW -> cpus.getFreeOrAllowed();
                    case COMMIT, OTHER -> cpus.allowed;
                });
    }

    private BitSet chooseLoopCpus(Cpus cpus) throws IOException {
        policy.recordLoad(thread.readLoad(), cpus.oversubscribed, cpus.hasBacklog);
        long nowNanos = System.nanoTime();
        if (!policy.isPinned() || nowNanos - claimNanos > CpuClaims.CLAIM_NANOS) {
            claimedCpu = NO_CPU;
        }
        claimNanos = nowNanos;
        if (claimedCpu != NO_CPU) {
            claims.renewClaim(claimedCpu, nowNanos);
        } else if (policy.isPinned() && cpus.free.cardinality() > 1) {
            int currentCpu = thread.readCurrentCpu();
            int cpu = cpus.free.get(currentCpu) ? currentCpu : cpus.free.nextSetBit(0);
            claimedCpu = claims.tryClaim(cpu, nowNanos) ? cpu : NO_CPU;
            cpus.free.clear(cpu);
        }
        BitSet chosen = new BitSet();
        addClaimedCpu(chosen);
        return chosen.isEmpty() ? cpus.allowed : chosen;
    }

    private BitSet chooseBackgroundCpus(Cpus cpus) throws IOException {
        if (cpus.free.isEmpty() || cpus.free.equals(cpus.allowed)) {
            return cpus.allowed;
        }
        policy.recordLoad(thread.readLoad(), cpus.oversubscribed, cpus.hasBacklog);
        BitSet chosen = (BitSet) cpus.free.clone();
        if (policy.hasBacklog()) {
            chosen.or(cpus.own);
        }
        return chosen;
    }
}
