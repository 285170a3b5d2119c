package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A JVM that starts beside pinned event loops avoids their CPUs, but sizes itself for all CPUs and gets them back. */
final class StartupAffinityTest {
    private final BitSet allowedCpus = SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID);

    @Test
    void childStartsOnTheFreeCpusAndRestoresTheOthers() throws Exception {
        BitSet freeCpus = new BitSet();
        freeCpus.set(allowedCpus.nextSetBit(0));
        StartupAffinity affinity = StartupAffinity.create(allowedCpus, freeCpus);
        List<String> command = new ArrayList<>(affinity.commandPrefix());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(affinity.jvmOptions());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Child.class.getName()));

        Process child = new ProcessBuilder(command).start();

        assertThat(child.inputReader().readAllLines())
                .containsExactly(
                        freeCpus + " of " + Runtime.getRuntime().availableProcessors(), allowedCpus.toString());
    }

    @Test
    void childIsUnrestrictedIfAllCpusOrNoneAreFree() {
        assertThat(StartupAffinity.create(allowedCpus, allowedCpus).commandPrefix())
                .isEmpty();
        assertThat(StartupAffinity.create(allowedCpus, new BitSet()).commandPrefix())
                .isEmpty();
    }

    /** Prints its CPUs before and after it restores them. */
    static final class Child {
        private Child() {}

        static void main() {
            IO.println(SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID) + " of "
                    + Runtime.getRuntime().availableProcessors());
            StartupAffinity.restoreCpus(SchedulerCalls.FIRST_THREAD_ID);
            IO.println(SchedulerCalls.getCpus(SchedulerCalls.FIRST_THREAD_ID));
        }
    }
}
