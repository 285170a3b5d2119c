package io.relaymem.simulator.mutation;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The removal of one rule from the production code.
 *
 * @param test the test that must then fail, as {@code package.Class#method} below {@code io.relaymem.simulator}
 */
record Mutation(String name, String rule, String test, List<Edit> edits) {
    /** Replaces the only occurrence of {@code from} in the source of the class {@code in}, ignoring whitespace. */
    record Edit(String in, String from, String to) {}

    /** Reads every file of the catalog, or only those that the glob in the property {@code mutation.file} names. */
    static List<Mutation> readCatalog() throws IOException {
        List<Mutation> mutations = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                Path.of("src/test/resources/mutations"), System.getProperty("mutation.file", "*") + ".yaml")) {
            for (Path file : files) {
                mutations.addAll(List.of(new YAMLMapper().readValue(file.toFile(), Mutation[].class)));
            }
        }
        mutations.sort(Comparator.comparing(Mutation::name));
        return mutations;
    }

    @Override
    public String toString() {
        return name;
    }
}
