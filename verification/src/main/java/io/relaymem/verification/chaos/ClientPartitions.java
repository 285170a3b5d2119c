package io.relaymem.verification.chaos;

import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.history.ActionResult;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.probing.LinkState;
import io.relaymem.verification.probing.ProbingClients;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Separates probing clients from some nodes during an episode. Client 0 always reaches all nodes. */
final class ClientPartitions {
    static final int CLIENT_COUNT = 4;

    private final List<Integer> nodeIds;
    private final CheckedRun run;
    private final ProbingClients clients;

    ClientPartitions(List<Integer> nodeIds, CheckedRun run) {
        this.nodeIds = nodeIds;
        this.run = run;
        clients = run.getWorkload().getProbingClients();
    }

    /**
     * Client 1 then reaches only {@code faultyIds}, such as a deposed leader, client 2 also enough others for a bare majority,
     * and client 3 a random subset. Returns the repair. The draws have their own stream, so they change no other fault.
     */
    Runnable separateClients(List<Integer> faultyIds, long episodeSeed) {
        if (clients.getClientCount() == 0) {
            return () -> {};
        }
        RandomGenerator random = new SplittableRandom(episodeSeed).split();
        List<Integer> shuffledIds = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffledIds, random);
        List<Integer> faultyFirst = new ArrayList<>(faultyIds);
        shuffledIds.stream().filter(id -> !faultyIds.contains(id)).forEach(faultyFirst::add);
        List<Runnable> repairs = List.of(
                restrictClient(1, faultyIds, random),
                restrictClient(2, faultyFirst.subList(0, nodeIds.size() / 2 + 1), random),
                restrictClient(3, shuffledIds.subList(0, random.nextInt(1, nodeIds.size())), random));
        return () -> repairs.forEach(Runnable::run);
    }

    private Runnable restrictClient(int client, List<Integer> reachableIds, RandomGenerator random) {
        List<Integer> cutIds =
                nodeIds.stream().filter(id -> !reachableIds.contains(id)).toList();
        LinkState state = random.nextBoolean() ? LinkState.SILENT : LinkState.RESET;
        clients.setLinks(client, cutIds, state);
        long start = HistoryClock.getMicros();
        run.recordEvent(
                EventKind.CUT_OFF,
                cutIds,
                "from client " + client + ", " + state.name().toLowerCase(Locale.ROOT));
        return () -> {
            run.recordResult(new ActionResult.ClientPartition(start, HistoryClock.getMicros(), client, reachableIds));
            clients.setLinks(client, cutIds, LinkState.OPEN);
        };
    }
}
