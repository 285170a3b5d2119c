package io.relaymem.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Shows that the tests can fail: without any one rule of the protocol, the test named for it must. */
class MutationTest {
    @ParameterizedTest(name = "{0}")
    @MethodSource("io.relaymem.simulator.mutation.Mutation#readCatalog")
    void mutationIsCaught(Mutation mutation, @TempDir Path mutantDirectory) throws IOException {
        MutantCompiler.compileMutant(mutation, mutantDirectory);
        TestExecutionSummary summary = runTest(new MutantClassLoader(mutantDirectory), mutation.test());

        assertThat(summary.getTestsFailedCount())
                .as("failures of %s under %s", mutation.test(), mutation)
                .isPositive();
        Throwable failure = summary.getFailures().getFirst().getException();
        System.out.println(mutation + ": " + failure.toString().replaceAll("\\s+", " "));
        // A step that timed out, or a class that did not load, would show nothing about the rule.
        assertThat(failure)
                .as("failure under %s", mutation)
                .isInstanceOfAny(AssertionError.class, IllegalStateException.class);
    }

    private static TestExecutionSummary runTest(ClassLoader loader, String test) {
        String[] selector = ("io.relaymem.simulator." + test).split("[#()]", -1);
        String parameterTypes = selector.length > 2 ? selector[2] : "";
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectMethod(
                                        loader, selector[0], selector[1], parameterTypes))
                                .build(),
                        listener);
        return listener.getSummary();
    }
}
