package io.relaymem.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

/** What one token permits, with its prefixes as the bytes that namespaces are compared with. */
record Permissions(String tokenName, boolean operator, byte[][] readPrefixes, byte[][] writePrefixes) {
    static Permissions fromEntry(TokenEntry entry) {
        return new Permissions(
                entry.name(), entry.operator(), encodePrefixes(entry.read()), encodePrefixes(entry.write()));
    }

    boolean allowsAccess(byte[] namespace, boolean write) {
        return operator
                || matchesAnyPrefix(namespace, writePrefixes)
                || (!write && matchesAnyPrefix(namespace, readPrefixes));
    }

    private static boolean matchesAnyPrefix(byte[] namespace, byte[][] prefixes) {
        for (byte[] prefix : prefixes) {
            if (prefix.length <= namespace.length
                    && Arrays.equals(namespace, 0, prefix.length, prefix, 0, prefix.length)) {
                return true;
            }
        }
        return false;
    }

    private static byte[][] encodePrefixes(List<String> prefixes) {
        return prefixes.stream().map(prefix -> prefix.getBytes(UTF_8)).toArray(byte[][]::new);
    }
}
