package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.backup.RestoreTarget;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.snapshot.BackupFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of format version 1 names no cluster, so the slots of its namespaces are checked. */
class ReleasedBackupOwnerTest {
    @Test
    void namespaceOutsideTheClustersSlotsIsNamed(@TempDir Path directory) {
        ProgramResult.runProgram(new ProcessBuilder(
                        "tar",
                        "--no-same-owner",
                        "-xzf",
                        "src/test/fixtures/f513f7e-raft.tar.gz",
                        "-C",
                        directory.toString()))
                .requireOutput();
        BackupFile backup = new BackupFile(directory.resolve("backup"));

        assertThatNoException()
                .isThrownBy(() -> new RestoreTarget("c1", List.of(SlotRange.ALL)).requireOwnBackup(backup));
        assertThatThrownBy(() -> new RestoreTarget("c2", List.of(SlotRange.divideSlots(1, 2))).requireOwnBackup(backup))
                .hasMessageMatching(
                        ".* another cluster: it holds the namespace \".+\" of slot \\d+, but this is cluster c2 with the slots 8192-16383");
    }
}
