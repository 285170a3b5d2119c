package io.relaymem.server;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Random;
import java.util.Timer;
import org.junit.jupiter.api.Test;

/** Enforces the dependencies on which the single view and the deterministic simulation rest. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.relaymem.server", "io.relaymem.consensus");

    /** The warm-up initializes every class while other threads run, so such a cycle can deadlock a node's start. */
    @Test
    void noStaticInitializerCreatesASubtypeOfItsClass() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.relaymem");

        assertThat(classes.stream()
                        .flatMap(type -> type.getStaticInitializer().stream())
                        .flatMap(initializer -> initializer.getConstructorCallsFromSelf().stream()))
                .isNotEmpty()
                .filteredOn(call -> call.getOriginOwner().getAllSubclasses().contains(call.getTargetOwner()))
                .isEmpty();
    }

    @Test
    void clientFacingCodeReadsClusterStateOnlyFromTheView() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "..server.status..",
                        "..server.http..",
                        "..server.resp..",
                        "..server.connection..",
                        "..server.request..",
                        "..server.reply..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.relaymem.consensus..")
                        .and(not(resideInAnyPackage("..consensus.view", "..consensus.request")))
                        .or(resideInAnyPackage(
                                "io.relaymem.server", "..server.core..", "..server.peer..", "io.relaymem.storage..")))
                .check(CLASSES);
    }

    @Test
    void requestSchedulingUsesNoThreadsSocketsOrClock() {
        noClasses()
                .that()
                .resideInAPackage("..server.request..")
                .and()
                .haveSimpleNameNotEndingWith("Gateway")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.netty.channel..", "..server.connection..", "..server.loop..", "..server.clock..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, System.class)
                .check(CLASSES);
    }

    @Test
    void consensusUsesNoThreadsSocketsFilesOrClock() {
        noClasses()
                .that()
                .resideInAPackage("io.relaymem.consensus..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.io..",
                        "java.net..",
                        "java.nio.channels..",
                        "java.nio.file..",
                        "java.time..",
                        "java.util.concurrent..",
                        "java.security..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Timer.class, Random.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Math.class, "random")
                .check(CLASSES);
    }
}
