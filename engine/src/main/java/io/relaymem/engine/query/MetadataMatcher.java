package io.relaymem.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.MetadataCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tests a record's metadata against conditions. Their paths form a tree, so one pass serves all of them. */
final class MetadataMatcher {
    private final JsonCursor cursor = new JsonCursor();
    private final PathNode root = new PathNode("");

    MetadataMatcher(List<MetadataCondition> conditions) {
        for (MetadataCondition condition : conditions) {
            PathNode node = root;
            for (String key : condition.parsePath()) {
                node = node.getOrAddChild(key);
            }
            node.tests.add(compileTest(condition));
        }
    }

    boolean matchesRecord(long record) {
        return cursor.loadMetadata(record) && matchesContainer(root);
    }

    /** Leaves the cursor after the value, if it matches. */
    private boolean matchesValue(PathNode node) {
        if (!node.children.isEmpty()) {
            // Tests need a scalar, and children need a container.
            return node.tests.isEmpty() && matchesContainer(node);
        }
        int start = cursor.getPosition();
        byte firstByte = cursor.peekByte();
        cursor.skipValue();
        for (int i = 0; i < node.tests.size(); i++) {
            if (!node.tests.get(i).acceptsValue(start, firstByte)) {
                return false;
            }
        }
        return true;
    }

    private boolean matchesContainer(PathNode node) {
        boolean isObject = cursor.skipByte('{');
        if (!isObject && !cursor.skipByte('[')) {
            return false;
        }
        int missingCount = node.children.size();
        for (int index = 0; !cursor.skipByte(isObject ? '}' : ']'); index++) {
            PathNode child = isObject ? readKey(node) : node.findElement(index);
            if (child == null) {
                cursor.skipValue();
            } else if (!matchesValue(child)) {
                return false;
            } else if (--missingCount == 0 && node.equals(root)) {
                return true;
            }
            cursor.skipByte(',');
        }
        return missingCount == 0;
    }

    /** Advances to a member's value, and returns the child of {@code node} that has the member's key. */
    private @Nullable PathNode readKey(PathNode node) {
        int start = cursor.getPosition();
        cursor.skipKey();
        for (int i = 0; i < node.children.size(); i++) {
            if (cursor.compareString(start, node.children.get(i).key) == 0) {
                return node.children.get(i);
            }
        }
        return null;
    }

    private ValueTest compileTest(MetadataCondition condition) {
        Comparison comparison = condition.comparison();
        byte[] operand = condition.operand().getBytes(UTF_8);
        return switch (condition.operandType()) {
            case LITERAL -> (start, _) -> cursor.equalsText(start, operand);
            case STRING ->
                (start, firstByte) -> firstByte == '"' && comparison.acceptsOrder(cursor.compareString(start, operand));
            case NUMBER -> {
                JsonNumber number = JsonNumber.parse(operand, 0, operand.length);
                yield (start, firstByte) -> (firstByte == '-' || Character.isDigit(firstByte))
                        && comparison.acceptsOrder(cursor.parseNumber(start).compareValue(number));
            }
        };
    }

    /** A condition on the value from {@code start} to the cursor. */
    private interface ValueTest {
        boolean acceptsValue(int start, byte firstByte);
    }

    /** One key or array index on the path of at least one condition. */
    private static final class PathNode {
        private static final Pattern ARRAY_INDEX = Pattern.compile("0|[1-9]\\d{0,8}");

        final byte[] key;
        final int arrayIndex;
        final List<PathNode> children = new ArrayList<>();
        final List<ValueTest> tests = new ArrayList<>();

        PathNode(String key) {
            this.key = key.getBytes(UTF_8);
            this.arrayIndex = ARRAY_INDEX.matcher(key).matches() ? Integer.parseInt(key) : -1;
        }

        PathNode getOrAddChild(String childKey) {
            PathNode added = new PathNode(childKey);
            for (PathNode child : children) {
                if (Arrays.equals(child.key, added.key)) {
                    return child;
                }
            }
            children.add(added);
            return added;
        }

        @Nullable
        PathNode findElement(int index) {
            for (int i = 0; i < children.size(); i++) {
                if (children.get(i).arrayIndex == index) {
                    return children.get(i);
                }
            }
            return null;
        }
    }
}
