package io.relaymem.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** Compiles edited copies of production sources. The sources themselves do not change. */
final class MutantCompiler {
    private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

    private MutantCompiler() {}

    /** Writes the classes that {@code mutation} changes to {@code outputDirectory}. */
    static void compileMutant(Mutation mutation, Path outputDirectory) throws IOException {
        Map<Path, String> sources = new TreeMap<>();
        for (Mutation.Edit edit : mutation.edits()) {
            String module = edit.in().substring(0, edit.in().indexOf('.'));
            Path file =
                    Path.of("..", module, "src/main/java/io/relaymem", edit.in().replace('.', '/') + ".java");
            sources.put(file, applyEdit(sources.getOrDefault(file, Files.readString(file)), edit));
        }
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString()));
        for (Map.Entry<Path, String> source : sources.entrySet()) {
            arguments.add(
                    Files.writeString(outputDirectory.resolve(source.getKey().getFileName()), source.getValue())
                            .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("exit status of the compiler")
                .isZero();
    }

    private static String applyEdit(String source, Mutation.Edit edit) {
        Pattern pattern = Pattern.compile(TOKEN.matcher(edit.from())
                .results()
                .map(MatchResult::group)
                .map(Pattern::quote)
                .collect(Collectors.joining("\\s*")));
        assertThat(pattern.matcher(source).results())
                .as("occurrences in %s of: %s", edit.in(), edit.from())
                .hasSize(1);
        return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(edit.to()));
    }
}
