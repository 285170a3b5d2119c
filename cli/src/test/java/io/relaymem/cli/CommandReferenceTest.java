package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.docs.MarkdownPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Compares the commands and options in the documentation with those of the program. */
class CommandReferenceTest {
    private static final CommandLine ROOT = Main.createCommandLine();

    /** The commands that the launcher runs from scripts or other jars. The footer of the help lists them. */
    private static final List<String> LAUNCHER_COMMANDS = Arrays.stream(
                    ROOT.getCommandSpec().usageMessage().footer())
            .filter(line -> line.startsWith("  "))
            .map(line -> line.strip().split(" ", 2)[0])
            .toList();

    private static final String LAUNCHER_OPTION = "--java-home";

    /** The modules that declare the options of the commands that are not on this class path. */
    private static final Map<String, List<String>> MODULES_BY_COMMAND =
            Map.of("mcp", List.of("mcp", "admin"), "peers", List.of("peers", "bench", "admin"));

    /** Matches the program where a shell would run it, and captures its arguments. */
    private static final Pattern INVOCATION =
            Pattern.compile("(?m)(?:\\./|bin/|^ *|[$&|;] |[('\"]|sudo |sudo -u \\w+ )relaymem (?=([a-z-].*))");

    @Test
    void tablesHaveEveryCommand() {
        assertThat(MarkdownPage.readPage("docs/reference/commands.md")
                        .getSection("All commands")
                        .listTableKeys())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(listRunnableCommands(ROOT), LAUNCHER_COMMANDS.stream())
                                .toList());
    }

    @Test
    void commandLinesOfTheManualUseExistingCommandsAndOptions() throws IOException {
        List<String> problems = new ArrayList<>();
        int lineCount = 0;
        for (MarkdownPage page : MarkdownPage.readManual()) {
            for (String arguments : listCommandLines(page)) {
                lineCount++;
                findUnknownWords(arguments)
                        .forEach(word -> problems.add("%s: %s in `%s`".formatted(page.file(), word, arguments)));
            }
        }

        assertThat(lineCount).isGreaterThan(100);
        assertThat(problems).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "cluster absent", "cluster up --dir=a --absent", "mcp --absent", "--absent"})
    void unknownCommandOrOptionIsFound(String arguments) {
        MarkdownPage page = new MarkdownPage(Path.of("page"), "```sh\ncd a && ./relaymem " + arguments + "\n```\n");

        assertThat(listCommandLines(page))
                .flatMap(CommandReferenceTest::findUnknownWords)
                .singleElement()
                .asString()
                .endsWith("absent");
    }

    private static Stream<String> listRunnableCommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .flatMap(command -> Stream.concat(
                        requiresSubcommand(command)
                                ? Stream.empty()
                                : Stream.of(
                                        command.getCommandSpec().qualifiedName().replaceFirst("relaymem ", "")),
                        listRunnableCommands(command)));
    }

    private static boolean requiresSubcommand(CommandLine command) {
        return !command.getSubcommands().isEmpty()
                && command.getCommandSpec().options().stream()
                        .allMatch(option -> option.usageHelp() || option.versionHelp());
    }

    /** Returns the arguments of each invocation. Running text may omit the program's name, as in {@code fleet up}. */
    private static List<String> listCommandLines(MarkdownPage page) {
        Stream<String> spans = page.listCodeSpans().stream()
                .map(span -> span.replace('\n', ' '))
                .map(span -> startsWithCommand(span) ? "relaymem " + span : span);
        return Stream.concat(page.listCodeBlocks("", "sh", "bash", "console").stream(), spans)
                .flatMap(code -> INVOCATION.matcher(code.replace("\\\n", " ")).results())
                .map(invocation -> invocation.group(1))
                .toList();
    }

    private static boolean startsWithCommand(String span) {
        String name = span.split(" ", 2)[0];
        return ROOT.getSubcommands().containsKey(name) || LAUNCHER_COMMANDS.contains(name);
    }

    private static List<String> findUnknownWords(String arguments) {
        // Quoted values may hold other programs' options. A shell operator, a comment or a closing quote ends the
        // command.
        String unquotedArguments = arguments.replaceAll("'[^']*'|\"[^\"]*\"", "VALUE");
        List<String> words = List.of(unquotedArguments.split("[|&;#'\"]| -- ", 2)[0].split("[\\s\\[\\]()]+"));
        List<String> options = words.stream()
                .filter(word -> word.startsWith("--"))
                .map(word -> word.split("=", 2)[0])
                .toList();
        if (LAUNCHER_COMMANDS.contains(words.getFirst()) || words.getFirst().equals(LAUNCHER_OPTION)) {
            return options.stream()
                    .filter(option -> !isLauncherOption(words.getFirst(), option))
                    .toList();
        }
        CommandLine command = ROOT;
        for (String word : words) {
            CommandLine subcommand = command.getSubcommands().get(word);
            if (subcommand != null) {
                command = subcommand;
            } else if (requiresSubcommand(command) && word.matches("[a-z][a-z-]*")) {
                return List.of(word);
            } else {
                break;
            }
        }
        CommandSpec spec = command.getCommandSpec();
        return options.stream()
                .filter(option -> !spec.optionsMap().containsKey(option)
                        && !spec.negatedOptionsMap().containsKey(option))
                .toList();
    }

    private static boolean isLauncherOption(String command, String option) {
        return List.of("--help", LAUNCHER_OPTION).contains(option)
                || MODULES_BY_COMMAND.getOrDefault(command, List.of()).stream()
                        .anyMatch(module -> Uncheck.get(() -> hasStringLiteral(module, option)));
    }

    private static boolean hasStringLiteral(String module, String value) throws IOException {
        try (Stream<Path> files = Files.walk(MarkdownPage.PROJECT_DIRECTORY.resolve(module + "/src/main/java"))) {
            return files.filter(Files::isRegularFile)
                    .anyMatch(file -> Uncheck.get(() -> Files.readString(file)).contains('"' + value + '"'));
        }
    }
}
