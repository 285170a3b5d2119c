package io.relaymem.cli;

import io.relaymem.admin.option.ArgumentRules;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.cluster.ClusterCommand;
import io.relaymem.cli.cluster.MigrateCommand;
import io.relaymem.cli.data.ExportCommand;
import io.relaymem.cli.data.ForgetCommand;
import io.relaymem.cli.data.ImportCommand;
import io.relaymem.cli.data.NamespacesCommand;
import io.relaymem.cli.data.RecallCommand;
import io.relaymem.cli.data.RememberCommand;
import io.relaymem.cli.fleet.FleetCommand;
import io.relaymem.cli.maintenance.BackupCommand;
import io.relaymem.cli.maintenance.CompactCommand;
import io.relaymem.cli.maintenance.LeaderCommand;
import io.relaymem.cli.maintenance.RecoverCommand;
import io.relaymem.cli.option.PhaseConverter;
import io.relaymem.cli.output.ErrorReporter;
import io.relaymem.cli.security.CertificateCommand;
import io.relaymem.cli.security.TokenCommand;
import io.relaymem.cli.usage.QuotaCommand;
import io.relaymem.cli.usage.UsageCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The entry point of the {@code relaymem} command. */
@Command(
        name = "relaymem",
        description = "A replicated memory database for assistant agents.",
        footer = {
            "  mcp               Serves one namespace to an agent, as an MCP server.",
            "  class-archive     Stores the parsed classes, so that nodes start sooner.",
            "Only in a checkout:",
            "  test              Checks the format, lints, and runs all tests.",
            "  lint              Checks the format, lint and types of all code.",
            "  archive           Builds an archive with its own Java runtime.",
            "  peers             Runs the benchmark against other systems.",
            "%n`relaymem COMMAND --help` describes a command. To begin, run `relaymem demo`."
        },
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class)
public final class Main {
    /** The test tools are named as text, because only the jar of the module {@code tools} has them on its class path. */
    private static final List<String> COMMAND_CLASS_NAMES = List.of(
            "io.relaymem.verification.demo.DemoCommand",
            NodeCommand.class.getName(),
            ClusterCommand.class.getName(),
            FleetCommand.class.getName(),
            RememberCommand.class.getName(),
            RecallCommand.class.getName(),
            ForgetCommand.class.getName(),
            NamespacesCommand.class.getName(),
            ExportCommand.class.getName(),
            ImportCommand.class.getName(),
            MigrateCommand.class.getName(),
            LeaderCommand.class.getName(),
            RecoverCommand.class.getName(),
            UsageCommand.class.getName(),
            QuotaCommand.class.getName(),
            CompactCommand.class.getName(),
            BackupCommand.class.getName(),
            TokenCommand.class.getName(),
            CertificateCommand.class.getName(),
            "io.relaymem.bench.BenchCommand",
            "io.relaymem.bench.relaymem.OperationsCommand",
            "io.relaymem.bench.soak.SoakCommand",
            "io.relaymem.verification.chaos.ChaosCommand",
            "io.relaymem.verification.powerloss.PowerLossCommand",
            "io.relaymem.verification.check.CheckHistoryCommand",
            "io.relaymem.simulator.SimulateCommand",
            CompletionCommand.class.getName(),
            CommandLine.HelpCommand.class.getName());

    private Main() {}

    public static void main(String[] arguments) {
        // JSON is UTF-8 in every locale.
        System.exit(createCommandLine()
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .execute(arguments));
    }

    static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new Main());
        COMMAND_CLASS_NAMES.stream()
                .map(name -> Class.forName(Main.class.getModule(), name))
                .filter(Objects::nonNull)
                .forEach(commandLine::addSubcommand);
        ArgumentRules.applyRules(commandLine)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Phase.class, new PhaseConverter())
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler(
                        (exception, command, _) -> ErrorReporter.reportFailure(exception, command));
        addHelpOptions(commandLine);
        return commandLine;
    }

    private static void addHelpOptions(CommandLine commandLine) {
        CommandSpec spec = commandLine.getCommandSpec();
        if (spec.findOption("--help") == null) {
            // Adding the standard help mixin here would shift the arguments that picocli passes to command methods.
            spec.addOption(OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help message and exit.")
                    .build());
        }
        commandLine.getSubcommands().values().forEach(Main::addHelpOptions);
    }

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "relaymem "
                        + Objects.requireNonNullElse(
                                Main.class.getPackage().getSpecificationVersion(), "(not packaged)")
            };
        }
    }
}
