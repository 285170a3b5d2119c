package io.relaymem.testrunner;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.ClassNameFilter;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.discovery.MethodSelector;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs those units of one module's tests that no other JVM has claimed. It needs only JUnit on its class path. */
public final class TestWorker {
    /** Shorter units that pass are not printed. */
    private static final long MIN_PRINTED_MILLIS = 10_000;

    private final Launcher launcher = LauncherFactory.create();
    private final ResultDirectory results;
    private final PrintStream progressOutput;

    TestWorker(ResultDirectory results, PrintStream progressOutput) {
        this.results = results;
        this.progressOutput = progressOutput;
    }

    /** The arguments are the result directory, the file for the tests' output, and a JUnit tag expression. */
    public static void main(String[] arguments) throws IOException {
        TestWorker worker = new TestWorker(new ResultDirectory(Path.of(arguments[0])), System.out);
        PrintStream testOutput = new PrintStream(arguments[1], StandardCharsets.UTF_8);
        System.setOut(testOutput);
        System.setErr(testOutput);
        int exitStatus = 1;
        try {
            worker.runUnclaimedUnits(LauncherDiscoveryRequestBuilder.request()
                    .selectors(DiscoverySelectors.selectClasspathRoots(Set.of(Path.of("target/test-classes"))))
                    .filters(
                            ClassNameFilter.includeClassNamePatterns(ClassNameFilter.STANDARD_INCLUDE_PATTERN),
                            ClassNameFilter.excludeClassNamePatterns(".*\\$.*"),
                            TagFilter.includeTags(arguments[2]))
                    .build());
            exitStatus = 0;
        } catch (IOException | RuntimeException | Error e) {
            e.printStackTrace(worker.progressOutput);
        } finally {
            // A test can leave threads behind.
            System.exit(exitStatus);
        }
    }

    void runUnclaimedUnits(LauncherDiscoveryRequest request) throws IOException {
        TestPlan plan = launcher.discover(request);
        List<TestIdentifier> testClasses = plan.getRoots().stream()
                .flatMap(engine -> plan.getChildren(engine).stream())
                .sorted(Comparator.comparing(TestIdentifier::getUniqueId).reversed())
                .toList();
        for (TestIdentifier testClass : testClasses) {
            Class<?> javaClass = ((ClassSource) testClass.getSource().orElseThrow()).getJavaClass();
            if (hasSharedState(javaClass)) {
                runIfUnclaimed(javaClass.getName(), selectNode(testClass));
                continue;
            }
            for (TestIdentifier member : plan.getChildren(testClass)) {
                String name = javaClass.getName() + "#"
                        + member.getUniqueIdObject().getLastSegment().getValue();
                if (member.getSource().orElse(null) instanceof MethodSource source
                        && isAnnotated(source.getJavaMethod(), ParameterizedTest.class)) {
                    runUnclaimedInvocations(name, DiscoverySelectors.selectMethod(javaClass, source.getJavaMethod()));
                } else {
                    runIfUnclaimed(name, selectNode(member));
                }
            }
        }
    }

    /** JUnit knows the number of invocations only while it runs them, so this ends at the first that does not exist. */
    private void runUnclaimedInvocations(String name, MethodSelector method) throws IOException {
        for (int index = 0; ; index++) {
            String invocationName = "%s[%d]".formatted(name, index + 1);
            if (results.tryClaimUnit(invocationName)
                    && !hasInvocation(runUnit(invocationName, DiscoverySelectors.selectIteration(method, index)))) {
                return;
            }
        }
    }

    private void runIfUnclaimed(String name, DiscoverySelector selector) throws IOException {
        if (results.tryClaimUnit(name)) {
            runUnit(name, selector);
        }
    }

    private TestExecutionSummary runUnit(String name, DiscoverySelector selector) throws IOException {
        System.out.println("Running " + name);
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        launcher.execute(
                LauncherDiscoveryRequestBuilder.request().selectors(selector).build(),
                listener,
                createAbortPrinter(name));
        TestExecutionSummary summary = listener.getSummary();
        StringWriter failures = new StringWriter();
        for (TestExecutionSummary.Failure failure : summary.getFailures()) {
            failures.append(failure.getTestIdentifier().getDisplayName()).append(": ");
            failure.getException().printStackTrace(new PrintWriter(failures));
        }
        UnitResult result = new UnitResult(
                name,
                summary.getTimeFinished() - summary.getTimeStarted(),
                summary.getTestsSucceededCount(),
                summary.getTotalFailureCount(),
                summary.getTestsSkippedCount() + summary.getTestsAbortedCount() + summary.getContainersAbortedCount(),
                failures.toString());
        results.recordResult(result);
        if (result.failedCount() > 0 || result.elapsedMillis() >= MIN_PRINTED_MILLIS) {
            progressOutput.printf(
                    "%s %4d s %s%n",
                    result.failedCount() > 0 ? "FAILED" : "ok    ", result.elapsedMillis() / 1000, name);
        }
        return summary;
    }

    /** Prints why an assumption has skipped a test of the unit {@code name}. */
    private TestExecutionListener createAbortPrinter(String name) {
        return new TestExecutionListener() {
            @Override
            public void executionFinished(TestIdentifier test, TestExecutionResult result) {
                result.getThrowable()
                        .filter(_ -> result.getStatus() == TestExecutionResult.Status.ABORTED)
                        .map(Throwable::getMessage)
                        .filter(message -> message.startsWith("Assumption failed"))
                        .ifPresent(message -> progressOutput.printf("skipped       %s: %s%n", name, message));
            }
        };
    }

    private static boolean hasInvocation(TestExecutionSummary summary) {
        return summary.getTestsFoundCount() > 0;
    }

    /** Returns whether the tests of the class share a fixture or have an order, so that they must run in one JVM. */
    private static boolean hasSharedState(Class<?> testClass) {
        return isAnnotated(testClass, TestInstance.class)
                || isAnnotated(testClass, TestMethodOrder.class)
                || Stream.of(BeforeAll.class, AfterAll.class)
                        .anyMatch(annotation -> !findAnnotatedMethods(testClass, annotation, TOP_DOWN)
                                .isEmpty());
    }

    private static DiscoverySelector selectNode(TestIdentifier identifier) {
        return DiscoverySelectors.selectUniqueId(identifier.getUniqueIdObject());
    }
}
