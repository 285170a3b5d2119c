package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.simulator.disk.DiskImage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whichever file is missing or older, a node is current only with all that it acknowledged. */
class LostFileTest extends Scenario {
    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "SHADOW", "RAFT"})
    void missingFileAfterAnIdleCompactionIsDetectedOrHarmless(Phase phase) {
        compactTwice(phase);
        for (Path file : copyDisk().listFiles()) {
            compactTwice(phase);
            assertStaleOrComplete(copyDisk().withoutFile(file), "missing " + file);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "SHADOW", "RAFT"})
    void olderFilesAfterAnIdleCompactionAreDetectedOrHarmless(Phase phase) {
        List<String> prefixes = new ArrayList<>(List.of("/data/snapshot", "/data/wal"));
        compactTwice(phase).listFiles().forEach(file -> prefixes.add(file.toString()));
        for (String prefix : prefixes) {
            DiskImage older = compactTwice(phase);
            assertStaleOrComplete(
                    copyDisk().withFilesFrom(older, file -> file.toString().startsWith(prefix)), "older " + prefix);
        }
    }

    /** Starts a new cluster, and returns the disk of C after the first of two compactions. */
    private DiskImage compactTwice(Phase phase) {
        useSettings(LONG_LEASE);
        switch (phase) {
            case LEGACY -> script.enterLegacyPhase(A);
            case SHADOW -> script.enterShadowPhase(A, B);
            default -> script.enterRaftPhase(A);
        }
        writeAndCompact();
        DiskImage older = copyDisk();
        writeAndCompact();
        return older;
    }

    private void writeAndCompact() {
        commitWrites(A, 2);
        script.replicateLogs();
        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(C).callReplica(replica -> replica.getStorageCommands().compactFiles(outcomes::add));
        script.runUntil("the compaction ends", () -> !outcomes.isEmpty());
        assertThat(outcomes.getFirst()).isInstanceOf(CompactionOutcome.Done.class);
    }

    private DiskImage copyDisk() {
        return getNode(C).getDisk().copyImage();
    }

    private void assertStaleOrComplete(DiskImage image, String fault) {
        long expectedDigest = getNode(C).getEngine().getDigest();
        getNode(C).getDisk().restoreImage(image);
        getNode(C).startProcess();
        script.runOnly(C).replicateLogs();
        if (getNode(C).getLowestStatus() != DiskStatus.STALE) {
            assertThat(getNode(C).getEngine().getDigest()).as(fault).isEqualTo(expectedDigest);
        }
        script.runAll().runUntil("C is current", () -> getNode(C).getLowestStatus() == DiskStatus.CURRENT);
    }
}
