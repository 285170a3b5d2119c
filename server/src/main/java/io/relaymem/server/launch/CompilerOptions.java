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
    /** For nodes without a core each. */
    private static final int SHARED_CPU_DELAY_FACTOR = 4;

    /** On a machine with one CPU, every compilation before the ports open delays the start. */
    private static final int SINGLE_CPU_DELAY_FACTOR = 12;

    private static final List<String> SMALL_PROFILED_CODE_OPTIONS =
            List.of("-XX:C1MaxInlineSize=12", "-XX:C1MaxInlineLevel=3");
    private static final Pattern THRESHOLD_SCALING =
            Pattern.compile("(-XX:CompileCommand=CompileThresholdScaling,.+,)([0-9.]+)");

    private CompilerOptions() {}

    /** Returns the options that follow those of node-jvm.options, if {@code nodeCount} nodes share {@code cpuCount} CPUs. */
    public static List<String> listOverrides(int nodeCount, int cpuCount) {
        if (cpuCount == 1) {
            return Stream.concat(delayOptimization(SINGLE_CPU_DELAY_FACTOR), SMALL_PROFILED_CODE_OPTIONS.stream())
                    .toList();
        }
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
