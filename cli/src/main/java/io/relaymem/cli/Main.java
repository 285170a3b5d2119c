package io.relaymem.cli;

import io.relaymem.bench.BenchCommand;
import io.relaymem.bench.relaymem.OperationsCommand;
import io.relaymem.bench.soak.SoakCommand;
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
import io.relaymem.cluster.option.ArgumentRules;
import io.relaymem.consensus.view.Phase;
import io.relaymem.server.NodeMain;
import io.relaymem.simulator.SimulateCommand;
import io.relaymem.verification.chaos.ChaosCommand;
import io.relaymem.verification.check.CheckHistoryCommand;
import io.relaymem.verification.demo.DemoCommand;
import io.relaymem.verification.powerloss.PowerLossCommand;
import java.io.File;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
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
            "  archive           Builds an archive with its own Java runtime.",
            "  peers             Runs the benchmark against other systems.",
            "%n`relaymem COMMAND --help` describes a command. To begin, run `relaymem demo`."
        },
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        subcommands = {
            DemoCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            FleetCommand.class,
            RememberCommand.class,
            RecallCommand.class,
            ForgetCommand.class,
            NamespacesCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            MigrateCommand.class,
            LeaderCommand.class,
            RecoverCommand.class,
            UsageCommand.class,
            QuotaCommand.class,
            CompactCommand.class,
            BackupCommand.class,
            TokenCommand.class,
            CertificateCommand.class,
            BenchCommand.class,
            OperationsCommand.class,
            SoakCommand.class,
            ChaosCommand.class,
            PowerLossCommand.class,
            CheckHistoryCommand.class,
            SimulateCommand.class,
            CompletionCommand.class,
            CommandLine.HelpCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // Building the model of all commands would delay a node's restart by a second.
        if (arguments.length == 3
                && arguments[0].equals("node")
                && arguments[1].equals("--config")
                && new File(arguments[2]).isFile()) {
            System.exit(NodeMain.run(Path.of(arguments[2])));
        }
        // JSON is UTF-8 in every locale.
        System.exit(createCommandLine()
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .execute(arguments));
    }

    static CommandLine createCommandLine() {
        CommandLine commandLine = ArgumentRules.applyRules(new CommandLine(new Main()))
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
