package io.relaymem.simulator.disk;

import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The names of simulated files: those that a process sees, and those that survive a power loss. */
final class DirectoryTree {
    private final Map<Path, Inode> visible = new TreeMap<>();
    private final Map<Path, Inode> durable = new TreeMap<>();
    private final List<Change> unsynced = new ArrayList<>();

    /** An atomic creation (no source), deletion (no target) or rename. */
    private record Change(
            Inode inode, @Nullable Path source, @Nullable Path target) {
        boolean affects(Path directory) {
            return (source != null && directory.equals(source.getParent()))
                    || (target != null && directory.equals(target.getParent()));
        }
    }

    /** Returns the visible files, sorted by path. The caller must not modify the map. */
    Map<Path, Inode> getFiles() {
        return visible;
    }

    Inode createFile(Path path) {
        Inode inode = new Inode();
        visible.put(path, inode);
        unsynced.add(new Change(inode, null, path));
        return inode;
    }

    void createDurableFile(Path path, byte[] content) {
        Inode inode = new Inode();
        inode.write(ByteBuffer.wrap(content), 0, content.length);
        inode.sync();
        visible.put(path, inode);
        durable.put(path, inode);
    }

    void renameFile(Path source, Path target) throws NoSuchFileException {
        Inode inode = visible.remove(source);
        if (inode == null) {
            throw new NoSuchFileException(source.toString());
        }
        visible.put(target, inode);
        unsynced.add(new Change(inode, source, target));
    }

    void deleteFile(Path path) {
        Inode inode = visible.remove(path);
        if (inode != null) {
            unsynced.add(new Change(inode, path, null));
        }
    }

    void syncDirectory(Path directory) {
        for (Iterator<Change> changes = unsynced.iterator(); changes.hasNext(); ) {
            Change change = changes.next();
            if (change.affects(directory)) {
                persistChange(change);
                changes.remove();
            }
        }
    }

    /** Keeps each unsynced change, of a name or of a sector, if {@code survives} says so. */
    void losePower(BooleanSupplier survives) {
        for (Change change : unsynced) {
            if (survives.getAsBoolean()) {
                persistChange(change);
            }
        }
        unsynced.clear();
        visible.clear();
        visible.putAll(durable);
        visible.values().forEach(inode -> inode.losePower(survives));
    }

    void clear() {
        visible.clear();
        durable.clear();
        unsynced.clear();
    }

    private void persistChange(Change change) {
        durable.values().remove(change.inode());
        if (change.target() != null) {
            durable.put(change.target(), change.inode());
        }
    }
}
