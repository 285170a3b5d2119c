package io.relaymem.storage;

import io.relaymem.api.cluster.DiskStatus;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a node found on its disk at start.
 *
 * @param detectedStatus the status that the files and the witness justify; a lower stored status still applies
 * @param detail the reason, in one line for the operator
 * @param quarantineDirectory where damaged files were set aside, or null if there are none
 */
public record RecoveryDiagnosis(
        DiskStatus detectedStatus, String detail, @Nullable Path quarantineDirectory) {}
