package io.relaymem.cli.option;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.output.ReportOutput;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a new local cluster. An absent option is null, so that the defaults exist only in {@link ClusterOptions}. */
public final class ClusterCreationOptions {
    @Option(names = "--nodes", paramLabel = "COUNT", description = "3, 5 or 7 (default: 5).")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's 100 ports (default: 7400).")
    private @Nullable Integer basePort;

    @Option(
            names = "--hosts",
            paramLabel = "IP",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            description = "One local address for all nodes, or one for each (default: 127.0.0.1).")
    private @Nullable List<String> hosts;

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            description = "legacy, shadow, raft or finalized (default: legacy).")
    private @Nullable Phase phase;

    @Mixin
    private DataOptions data = new DataOptions();

    @Option(names = "--lease-ms", paramLabel = "MS", description = "The duration of a legacy lease (default: 1000).")
    private @Nullable Long leaseMs;

    @Option(
            names = "--snapshot-trigger",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Starts a snapshot whenever the log has grown by this much (default: by size and time).")
    private @Nullable Long snapshotTriggerBytes;

    @Option(
            names = "--io-threads",
            paramLabel = "COUNT",
            description = "Event loops of each node (default: by its share of the CPUs).")
    private @Nullable Integer ioThreadCount;

    @Option(
            names = "--tokens",
            description =
                    "Requires tokens, as any host beyond loopback does. The operator's is in DIRECTORY/security/operator.token.")
    private @Nullable Boolean tokens;

    @Option(
            names = "--tls",
            negatable = true,
            description =
                    "Uses TLS on all ports (default: if a host is beyond loopback). Clients must trust DIRECTORY/security/ca.pem.")
    private @Nullable Boolean tls;

    /** An option's value, and the field of {@link ClusterOptions} that it sets. */
    private record Setting<T>(
            String optionName,
            @Nullable T value,
            BiConsumer<ClusterOptions.Builder, T> setter,
            Function<ClusterOptions, T> getter) {
        void applyTo(ClusterOptions.Builder builder) {
            if (value != null) {
                setter.accept(builder, value);
            }
        }

        boolean differsFrom(ClusterOptions options) {
            return value != null && !value.equals(getter.apply(options));
        }
    }

    public ClusterOptions.Builder createBuilder() {
        return applyTo(ClusterOptions.builder());
    }

    /** Sets the options that were given, and returns {@code builder}. */
    public ClusterOptions.Builder applyTo(ClusterOptions.Builder builder) {
        ClusterOptions defaults = builder.build();
        if (defaults.fleet() != null) {
            requireRequestedSecurity(defaults);
            if (defaults.tls() && Objects.equals(tls, false)) {
                throw new ClusterException("--no-tls cannot apply to one cluster of a fleet that uses TLS");
            }
        } else if (hosts != null && !ClusterOptions.areLoopbackHosts(hosts)) {
            builder.tls(true);
        }
        listSettings().forEach(setting -> setting.applyTo(builder));
        return builder;
    }

    /** Fails before an existing cluster starts without the protection that the command asks for. */
    public void requireRequestedSecurity(ClusterOptions storedOptions) {
        if ((Objects.equals(tokens, true) && !storedOptions.tokens())
                || (Objects.equals(tls, true) && !storedOptions.tls())) {
            throw new ClusterException(
                    "--tokens and --tls cannot be added to an existing cluster; use a new --dir, and restore a backup into it to keep the data");
        }
    }

    public void warnAboutIgnoredOptions(ClusterOptions storedOptions, ReportOutput output) {
        listSettings().stream()
                .filter(setting -> setting.differsFrom(storedOptions))
                .forEach(setting -> output.printWarning(
                        setting.optionName() + " was ignored: an existing cluster keeps its own options"
                                + (List.of("--max-memory", "--vector-type").contains(setting.optionName())
                                        ? "; change this one with `relaymem cluster set` or `relaymem fleet set`"
                                        : "")));
    }

    private List<Setting<?>> listSettings() {
        return List.of(
                new Setting<>("--nodes", nodeCount, ClusterOptions.Builder::nodeCount, ClusterOptions::nodeCount),
                new Setting<>("--base-port", basePort, ClusterOptions.Builder::basePort, ClusterOptions::basePort),
                new Setting<>("--hosts", hosts, ClusterOptions.Builder::hosts, ClusterOptions::hosts),
                new Setting<>("--tokens", tokens, ClusterOptions.Builder::tokens, ClusterOptions::tokens),
                new Setting<>("--tls", tls, ClusterOptions.Builder::tls, ClusterOptions::tls),
                new Setting<>("--phase", phase, ClusterOptions.Builder::phase, ClusterOptions::phase),
                new Setting<>(
                        "--max-memory",
                        data.getMaxMemoryBytes(),
                        ClusterOptions.Builder::maxMemoryBytes,
                        ClusterOptions::maxMemoryBytes),
                new Setting<>(
                        "--vector-type",
                        data.getVectorType(),
                        ClusterOptions.Builder::vectorType,
                        options -> Objects.requireNonNullElse(options.vectorType(), "float32")),
                new Setting<>("--lease-ms", leaseMs, ClusterOptions.Builder::leaseMs, ClusterOptions::leaseMs),
                new Setting<>(
                        "--dimension",
                        data.getDimension(),
                        ClusterOptions.Builder::dimension,
                        ClusterOptions::dimension),
                new Setting<>(
                        "--snapshot-trigger",
                        snapshotTriggerBytes,
                        ClusterOptions.Builder::snapshotTriggerBytes,
                        ClusterOptions::snapshotTriggerBytes),
                new Setting<>(
                        "--io-threads",
                        ioThreadCount,
                        ClusterOptions.Builder::ioThreadCount,
                        ClusterOptions::ioThreadCount));
    }
}
