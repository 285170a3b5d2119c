package io.relaymem.server.move;

import io.relaymem.config.ConfigException;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.numbering.IndexJump;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the requests that {@link MoveAdmin} takes. A constructor throws {@link ConfigException} for a bad value. */
final class MoveRequests {
    private MoveRequests() {}

    /** {@code maxBytesPerSecond} is null for the default, and 0 for no limit. */
    record Start(List<SlotRange> slots, String to, @Nullable Long maxBytesPerSecond) {
        /** At a lower rate, the chunks of the 16 streams would wait for more than a few seconds. */
        private static final long MIN_BYTES_PER_SECOND = 256 << 10;

        Start {
            requireSlots(slots);
            requireValue("to", to);
            if (maxBytesPerSecond != null && maxBytesPerSecond != 0 && maxBytesPerSecond < MIN_BYTES_PER_SECOND) {
                throw new ConfigException("max_bytes_per_second must be 0 or at least %d, got %d"
                        .formatted(MIN_BYTES_PER_SECOND, maxBytesPerSecond));
            }
        }
    }

    /**
     * Ends a move.
     *
     * @param from the source of an incoming move to discard; without it, the outgoing move is aborted
     * @param skip see {@link SlotMover#skipClusters}
     * @param acceptDataLoss whether the skipped clusters are lost
     */
    record Abort(
            @Nullable String from,
            @Nullable Set<String> skip,
            @Nullable Boolean acceptDataLoss) {
        Abort {
            if (Boolean.TRUE.equals(acceptDataLoss) && (skip == null || skip.isEmpty())) {
                throw new ConfigException("accept_data_loss needs the lost clusters in skip");
            }
        }
    }

    /** {@code target} gets no move any more from the cluster that gets the request. */
    record Exclude(String target) {
        Exclude {
            requireValue("target", target);
        }
    }

    /** {@code cluster} must be the name of the cluster that gets the request. */
    record Retire(String cluster) {}

    /**
     * What a source asks of its target.
     *
     * @param isRecorded whether the source has already recorded the move, so that only the key needs to be renewed
     */
    record Admit(
            String from,
            String to,
            String keyHash,
            List<SlotRange> slots,
            long bytes,
            String vectorFormat,
            boolean isRecorded) {
        Admit {
            requireValue("from", from);
            requireValue("to", to);
            requireValue("key_hash", keyHash);
            requireValue("vector_format", vectorFormat);
            requireSlots(slots);
        }
    }

    /** {@code isOwner} tells that the target already owns all the slots. */
    record Admission(long highestVersion, boolean isOwner) {}

    record Owners(List<Owner> ranges, @Nullable Boolean acceptDataLoss) {
        Owners {
            requireValue("ranges", ranges);
        }
    }

    record Owner(SlotRange slots, String owner, long version) {
        Owner {
            requireValue("slots", slots);
            requireValue("owner", owner);
            if (version < 0 || version >= IndexJump.LIMIT) {
                throw new ConfigException("version must be from 0 to 2^53 - 1, got " + version);
            }
        }
    }

    private static void requireSlots(@Nullable List<SlotRange> slots) {
        if (slots == null || slots.isEmpty()) {
            throw new ConfigException("slots must have at least one range");
        }
    }

    private static void requireValue(String name, @Nullable Object value) {
        if (value == null) {
            throw new ConfigException(name + " is required");
        }
    }
}
