package io.relaymem.server.security;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.PrivateFiles;
import io.relaymem.server.config.RecordFiles;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The content of a node's {@code tokens_file}. Every failure is a {@link ConfigException}. */
public record TokenFile(
        int version,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<TokenEntry> tokens) {
    private static final int VERSION = 1;

    public TokenFile {
        tokens = List.copyOf(tokens);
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

    public static List<TokenEntry> readTokens(Path file) {
        return RecordFiles.readRecord(file, TokenFile.class, tree -> RecordFiles.checkVersion(file, tree, VERSION))
                .tokens();
    }

    public static void writeTokens(Path file, List<TokenEntry> tokens) {
        PrivateFiles.writeText(
                file,
                new ObjectMapper().valueToTree(new TokenFile(VERSION, tokens)).toPrettyString() + "\n");
    }
}
