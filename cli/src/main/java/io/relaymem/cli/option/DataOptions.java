package io.relaymem.cli.option;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster's data. An absent option is null. */
public final class DataOptions {
    @Option(
            names = "--max-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The limit on each node's stored memories (default: 200m).")
    private @Nullable Long maxMemoryBytes;

    @Option(names = "--dimension", paramLabel = "COUNT", description = "The length of every vector (default: 64).")
    private @Nullable Integer dimension;

    @Option(
            names = "--vector-type",
            paramLabel = "TYPE",
            description = "How vectors are stored: float32, float16 or int8 (default: float32).")
    private @Nullable String vectorType;

    public @Nullable String getVectorType() {
        return vectorType;
    }

    public @Nullable Long getMaxMemoryBytes() {
        return maxMemoryBytes;
    }

    public @Nullable Integer getDimension() {
        return dimension;
    }
}
