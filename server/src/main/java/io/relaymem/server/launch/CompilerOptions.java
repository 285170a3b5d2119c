package io.relaymem.server.launch;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Delays the JIT compilers of a node whose event loop would wait for them. See journal/cold-start.md and journal/restart-time.md. */
public final class CompilerOptions {
    /** For nodes without a core each. A node with its own core would start sooner too, but serve slowly for minutes. */
    private static final int SHARED_CPU_DELAY_FACTOR = 4;

    private static final Pattern THRESHOLD_SCALING =
            Pattern.compile("(-XX:CompileCommand=CompileThresholdScaling,.+,)([0-9.]+)");

    private CompilerOptions() {}

    /** Returns the options that follow those of node-jvm.options, if {@code nodeCount} nodes share {@code cpuCount} CPUs. */
    public static List<String> listOverrides(int nodeCount, int cpuCount) {
        return nodeCount > cpuCount ? delayOptimization(SHARED_CPU_DELAY_FACTOR).toList() : List.of();
    }

    public static List<String> readDefaultJvmOptions() {
        try {
            return Resources.toString(
                            Resources.getResource(CompilerOptions.class, "node-jvm.options"), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read node-jvm.options", e);
        }
    }

    /** Multiplies C2's default thresholds by {@code factor}. The methods that are compiled early keep their absolute thresholds. */
    private static Stream<String> delayOptimization(int factor) {
        return Stream.concat(
                Stream.of(
                        "-XX:Tier4InvocationThreshold=" + 5_000 * factor,
                        "-XX:Tier4MinInvocationThreshold=" + 600 * factor,
                        "-XX:Tier4CompileThreshold=" + 15_000 * factor,
                        "-XX:Tier4BackEdgeThreshold=" + 40_000 * factor),
                readDefaultJvmOptions().stream()
                        .map(THRESHOLD_SCALING::matcher)
                        .filter(Matcher::matches)
                        .map(option -> option.group(1) + (float) (Double.parseDouble(option.group(2)) / factor)));
    }
}
