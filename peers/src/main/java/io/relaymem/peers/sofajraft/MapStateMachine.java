package io.relaymem.peers.sofajraft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A hash map. A log entry holds alternating keys and values, and an empty value deletes its key. */
final class MapStateMachine extends StateMachineAdapter {
    private static final int INITIAL_CAPACITY = 1 << 19;

    private final Map<String, byte[]> values = new ConcurrentHashMap<>(INITIAL_CAPACITY);
    private final Path leaderFile;

    MapStateMachine(Path leaderFile) {
        this.leaderFile = leaderFile;
        publishRole(false);
    }

    static ByteBuffer encodeEntry(List<byte[]> keysAndValues) {
        ByteBuffer entry = ByteBuffer.allocate(keysAndValues.stream()
                .mapToInt(bytes -> Integer.BYTES + bytes.length)
                .sum());
        keysAndValues.forEach(bytes -> entry.putInt(bytes.length).put(bytes));
        return entry.flip();
    }

    byte @Nullable [] findValue(byte[] key) {
        return values.get(new String(key, ISO_8859_1));
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            applyEntry(entries.getData().duplicate());
            if (entries.done() != null) {
                entries.done().run(Status.OK());
            }
        }
    }

    private void applyEntry(ByteBuffer entry) {
        while (entry.hasRemaining()) {
            String key = new String(readBytes(entry), ISO_8859_1);
            byte[] value = readBytes(entry);
            if (value.length == 0) {
                values.remove(key);
            } else {
                values.put(key, value);
            }
        }
    }

    private static byte[] readBytes(ByteBuffer entry) {
        byte[] bytes = new byte[entry.getInt()];
        entry.get(bytes);
        return bytes;
    }

    @Override
    public void onLeaderStart(long term) {
        publishRole(true);
    }

    @Override
    public void onLeaderStop(Status status) {
        publishRole(false);
    }

    private void publishRole(boolean isLeader) {
        try {
            Files.deleteIfExists(leaderFile);
            if (isLeader) {
                Files.createFile(leaderFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
