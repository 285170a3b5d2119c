package io.relaymem.engine.query;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies a JSON Merge Patch (RFC 7396) to metadata. Both are in the stored form, and the result consists of their bytes:
 * members keep their order and numbers their text, and new members follow. The result is replicated state, so it must never
 * depend on the version of a library.
 */
public final class MetadataPatch {
    private final byte[] target;
    private final byte[] patch;
    private final ByteArrayOutputStream output;

    /** The indexes of a member's key, of its value, and after its value. */
    private record Member(int start, int valueStart, int end) {}

    private MetadataPatch(byte[] target, byte[] patch) {
        this.target = target;
        this.patch = patch;
        output = new ByteArrayOutputStream(target.length + patch.length);
    }

    /** {@code target} is empty if the memory has no metadata. */
    public static byte[] applyPatch(byte[] target, byte[] patch) {
        MetadataPatch merge = new MetadataPatch(target, patch);
        merge.writeObject(readMembers(target, 0), readMembers(patch, 0));
        return merge.output.toByteArray();
    }

    /** Returns the members by key, or none if no object starts at {@code start}. */
    private static Map<ByteBuffer, Member> readMembers(byte[] json, int start) {
        Map<ByteBuffer, Member> members = new LinkedHashMap<>();
        JsonCursor cursor = new JsonCursor(json, start);
        if (json.length > 0 && cursor.skipByte('{')) {
            for (; !cursor.skipByte('}'); cursor.skipByte(',')) {
                int keyStart = cursor.getPosition();
                cursor.skipKey();
                int valueStart = cursor.getPosition();
                cursor.skipValue();
                members.put(
                        ByteBuffer.wrap(json, keyStart, valueStart - keyStart),
                        new Member(keyStart, valueStart, cursor.getPosition()));
            }
        }
        return members;
    }

    private void writeObject(Map<ByteBuffer, Member> stored, Map<ByteBuffer, Member> changes) {
        output.write('{');
        int contentStart = output.size();
        stored.forEach((key, member) -> {
            Member change = changes.remove(key);
            if (change == null) {
                writeMemberBytes(target, member.start, member.end, contentStart);
            } else {
                writeChange(member, change, contentStart);
            }
        });
        changes.values().forEach(change -> writeChange(null, change, contentStart));
        output.write('}');
    }

    private void writeChange(@Nullable Member stored, Member change, int contentStart) {
        byte firstByte = patch[change.valueStart];
        if (firstByte == '{') {
            writeMemberBytes(patch, change.start, change.valueStart, contentStart);
            writeObject(
                    stored == null ? Map.of() : readMembers(target, stored.valueStart),
                    readMembers(patch, change.valueStart));
        } else if (firstByte != 'n') {
            writeMemberBytes(patch, change.start, change.end, contentStart);
        }
    }

    private void writeMemberBytes(byte[] source, int start, int end, int contentStart) {
        if (output.size() > contentStart) {
            output.write(',');
        }
        output.write(source, start, end - start);
    }
}
