package io.relaymem.simulator.mutation;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The removal of one rule from the production code.
 *
 * @param test the test that must then fail, as {@code package.Class#method} below {@code io.relaymem.simulator}
 */
record Mutation(String name, String rule, String test, List<Edit> edits) {
    /** Replaces the only occurrence of {@code from} in the source of the class {@code in}, ignoring whitespace. */
    record Edit(String in, String from, String to) {}

    static List<Mutation> readCatalog() throws IOException {
        try (InputStream input = Mutation.class.getResourceAsStream("/mutations.yaml")) {
            return List.of(new YAMLMapper().readValue(input, Mutation[].class));
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
