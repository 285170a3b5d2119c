package io.relaymem.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.hash.Hashing;
import io.relaymem.config.ConfigException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One token of a {@link TokenFile}. A token without any permission can still read status and metrics.
 *
 * @param sha256 the hash of the token, in hexadecimal; nodes never store the token itself
 * @param operator whether the token permits everything
 * @param read the prefixes of the namespaces that it may recall from
 * @param write the prefixes of the namespaces that it may write to and recall from
 */
public record TokenEntry(
        String name,
        String sha256,
        boolean operator,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<String> read,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<String> write) {
    private static final Pattern NAME = Pattern.compile("[\\w.@-]{1,64}");
    private static final Pattern HASH = Pattern.compile("\\p{XDigit}{64}");

    public TokenEntry {
        checkName(name);
        sha256 = normalizeHash(sha256);
        read = List.copyOf(read);
        write = List.copyOf(write);
    }

    /** The messages of this class quote no value, which could be a misplaced token. */
    static void checkName(String name) {
        if (name == null || !NAME.matcher(name).matches()) {
            throw new ConfigException("name must be 1 to 64 ASCII letters, digits or characters of \"_.@-\"");
        }
    }

    public static String normalizeHash(String sha256) {
        if (sha256 == null || !HASH.matcher(sha256).matches()) {
            throw new ConfigException("sha256 must be the token's hash as 64 hexadecimal digits");
        }
        return sha256.toLowerCase(Locale.ROOT);
    }

    /** A fast hash without salt suffices, because tokens are long random strings, not passwords. */
    public static String hashToken(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
