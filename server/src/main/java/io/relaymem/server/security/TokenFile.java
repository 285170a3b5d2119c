package io.relaymem.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.config.ConfigException;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.RecordFiles;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The content of a node's {@code tokens_file}. Every failure is a {@link ConfigException}. */
public record TokenFile(
        int version,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<TokenEntry> tokens,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<RevokedToken> revoked) {
    private static final int VERSION_WITHOUT_REVOCATIONS = 1;
    private static final int VERSION = 2;

    public TokenFile {
        tokens = List.copyOf(tokens);
        revoked = List.copyOf(revoked);
        Set<String> names = new HashSet<>();
        Set<String> hashes = new HashSet<>();
        for (TokenEntry token : tokens) {
            if (!names.add(token.name())) {
                throw new ConfigException("a token named \"" + token.name() + "\" exists already");
            }
            if (!hashes.add(token.sha256())) {
                throw new ConfigException("token \"" + token.name() + "\" has the sha256 of another token");
            }
        }
    }

    public static TokenFile of(List<TokenEntry> tokens, List<RevokedToken> revoked) {
        return new TokenFile(revoked.isEmpty() ? VERSION_WITHOUT_REVOCATIONS : VERSION, tokens, revoked);
    }

    public static TokenFile readFile(Path file) {
        return RecordFiles.readRecord(file, TokenFile.class, tree -> {
            if (tree.path("version").intValue() != VERSION_WITHOUT_REVOCATIONS) {
                RecordFiles.checkVersion(file, tree, VERSION);
            }
        });
    }

    public static List<TokenEntry> readTokens(Path file) {
        return readFile(file).tokens();
    }

    public static void writeTokens(Path file, List<TokenEntry> tokens) {
        of(tokens, List.of()).writeFile(file);
    }

    public void writeFile(Path file) {
        PrivateFiles.writeText(file, new ObjectMapper().valueToTree(this).toPrettyString() + "\n");
    }
}
