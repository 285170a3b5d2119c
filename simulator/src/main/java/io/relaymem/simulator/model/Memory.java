package io.relaymem.simulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.engine.MemoryView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A memory with value semantics. {@code vector} is empty if there is none. */
public record Memory(String id, long version, String text, Set<String> tags, List<Float> vector, long expiresAtMs) {
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    public static Memory copyOf(MemoryView view) {
        Set<String> tags = new HashSet<>();
        for (int tagIndex = 0; tagIndex < view.getTagCount(); tagIndex++) {
            tags.add(toText(view.getTag(tagIndex).toByteArray()));
        }
        return new Memory(
                toText(view.getId().toByteArray()),
                view.getVersion(),
                toText(view.getText().toByteArray()),
                tags,
                toList(view.hasVector() ? view.copyVector() : null),
                view.hasExpiry() ? view.getExpiresAtMs() : NO_EXPIRY);
    }

    Memory shiftExpiry(long offsetMs) {
        return expiresAtMs == NO_EXPIRY ? this : withExpiry(expiresAtMs + offsetMs);
    }

    Memory withExpiry(long timeMs) {
        return new Memory(id, version, text, tags, vector, timeMs);
    }

    public static String toText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    static Set<String> toTexts(List<byte[]> tags) {
        Set<String> texts = new HashSet<>();
        tags.forEach(tag -> texts.add(toText(tag)));
        return texts;
    }

    static List<Float> toList(float @Nullable [] vector) {
        List<Float> components = new ArrayList<>();
        for (float component : vector == null ? new float[0] : vector) {
            components.add(component);
        }
        return components;
    }
}
