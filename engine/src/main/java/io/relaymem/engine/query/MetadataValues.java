package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the metadata values that a filter refers to. Their paths form a tree, so one pass over a record finds all. */
final class MetadataValues {
    private final JsonCursor cursor = new JsonCursor(new byte[0], 0);
    private final Path root = new Path("");
    private long record;
    private boolean isLocated;

    /** Counts the passes. A path's position is valid only if it is from the latest. */
    private long passNumber;

    /** Returns the node at the end of {@code keys}, which are object keys and array indexes. */
    Path addPath(List<String> keys) {
        Path path = root;
        for (String key : keys) {
            path = path.getOrAddChild(key);
        }
        return path;
    }

    boolean hasPaths() {
        return !root.children.isEmpty();
    }

    /** Selects the record whose values {@link #moveToValue} finds. Its metadata is read only on demand. */
    void setRecord(long address) {
        record = address;
        isLocated = false;
    }

    JsonCursor getCursor() {
        return cursor;
    }

    /** Moves the cursor to the value at {@code path}, and returns false if it is absent. */
    boolean moveToValue(Path path) {
        if (!isLocated) {
            isLocated = true;
            passNumber++;
            if (cursor.loadMetadata(record)) {
                locateChildren(root);
            }
        }
        cursor.setPosition(path.position);
        return path.passNumber == passNumber;
    }

    /** Leaves the cursor after the value, unless it is the root. */
    private void locateChildren(Path parent) {
        boolean isObject = cursor.peekByte() == '{';
        if (parent.children.isEmpty() || !(cursor.skipByte('{') || cursor.skipByte('['))) {
            cursor.skipValue();
            return;
        }
        int missingCount = parent.children.size();
        for (int index = 0; !cursor.skipByte(isObject ? '}' : ']'); index++) {
            Path child = isObject ? readKey(parent) : parent.findElement(index);
            if (child == null) {
                cursor.skipValue();
            } else {
                child.position = cursor.getPosition();
                child.passNumber = passNumber;
                locateChildren(child);
                if (--missingCount == 0 && parent.equals(root)) {
                    return;
                }
            }
            cursor.skipByte(',');
        }
    }

    /** Advances to a member's value, and returns the child of {@code parent} that has the member's key. */
    private @Nullable Path readKey(Path parent) {
        int start = cursor.getPosition();
        cursor.skipKey();
        for (int i = 0; i < parent.children.size(); i++) {
            if (cursor.compareString(start, parent.children.get(i).key) == 0) {
                return parent.children.get(i);
            }
        }
        return null;
    }

    /** One key or array index on the path of at least one condition. */
    static final class Path {
        private static final Pattern ARRAY_INDEX = Pattern.compile("0|[1-9]\\d{0,8}");

        private final byte[] key;
        private final int arrayIndex;
        private final List<Path> children = new ArrayList<>();
        private int position;
        private long passNumber;

        private Path(String key) {
            this.key = key.getBytes(UTF_8);
            boolean startsWithDigit = !key.isEmpty() && Character.isDigit(key.charAt(0));
            this.arrayIndex = startsWithDigit && ARRAY_INDEX.matcher(key).matches() ? Integer.parseInt(key) : -1;
        }

        private Path getOrAddChild(String childKey) {
            Path added = new Path(childKey);
            for (Path child : children) {
                if (Arrays.equals(child.key, added.key)) {
                    return child;
                }
            }
            children.add(added);
            return added;
        }

        private @Nullable Path findElement(int index) {
            for (int i = 0; i < children.size(); i++) {
                if (children.get(i).arrayIndex == index) {
                    return children.get(i);
                }
            }
            return null;
        }
    }
}
