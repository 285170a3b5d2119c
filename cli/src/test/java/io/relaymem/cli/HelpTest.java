package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.support.ProgramResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Help texts and shell completion. */
class HelpTest {
    @Test
    void everyCommandAndOptionHasADescription() {
        assertThat(listCommands(Main.createCommandLine())).allSatisfy(command -> {
            assertThat(command.usageMessage().description())
                    .as(command.qualifiedName())
                    .isNotEmpty();
            assertThat(command.args())
                    .as(command.qualifiedName())
                    .allMatch(argument -> argument.hidden() || argument.description().length > 0);
        });
    }

    @Test
    void helpCommandDescribesAnotherCommand() {
        assertThat(Commands.runCommand("help", "cluster").requireOutput()).contains("Usage: relaymem cluster");
    }

    @Test
    void bashCompletesCommandsAndOptions(@TempDir Path directory) throws IOException {
        Path script = Files.writeString(
                directory.resolve("completion"),
                Commands.runCommand("completion").requireOutput());

        assertThat(completeLine(script, "relaymem migr")).containsExactly("migrate");
        assertThat(completeLine(script, "relaymem cluster up --base")).containsExactly("--base-port");
    }

    private static Stream<String> completeLine(Path script, String line) {
        String program = """
                source "$1"
                COMP_LINE=$2 COMP_WORDS=($2)
                COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
                _complete_relaymem
                printf '%s\\n' "${COMPREPLY[@]}"
                """;
        return ProgramResult.runProgram(new ProcessBuilder("bash", "-c", program, "bash", script.toString(), line))
                .requireOutput()
                .lines();
    }

    private static Stream<CommandSpec> listCommands(CommandLine commandLine) {
        return Stream.concat(
                Stream.of(commandLine.getCommandSpec()),
                commandLine.getSubcommands().values().stream().flatMap(HelpTest::listCommands));
    }
}
