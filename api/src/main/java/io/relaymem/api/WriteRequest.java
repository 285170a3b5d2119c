package io.relaymem.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on one namespace that apply atomically, in order, at one log index. */
public record WriteRequest(byte[] namespace, byte[] requestId, List<Operation> operations) implements Request {
    /** Returns the name of a feature of this write whose log entry needs cluster version 2, or null if it has none. */
    public @Nullable String findVersion2Feature() {
        for (int i = 0; i < operations.size(); i++) {
            if (operations.get(i) instanceof Operation.Update update && update.isMetadataPatch()) {
                return "metadata_patch";
            }
            if (operations.get(i) instanceof Operation.Refresh) {
                return "refresh";
            }
            if (operations.get(i) instanceof Operation.ForgetMatching(var filter) && filter.requiresClusterVersion2()) {
                return "a forget-all by id, and, or, not, ne, in, nin, contains or exists";
            }
        }
        return null;
    }
}
