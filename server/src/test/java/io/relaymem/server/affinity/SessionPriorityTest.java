package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A starting node lowers the priority of no session but its own, and restores it. */
final class SessionPriorityTest {
    private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");
    private static final String RESTRICTED_OPTION = "-Drelaymem.allowedCpus=0";

    @Test
    void sessionLeaderBesideBusyNodesIsLoweredAndRestored() throws IOException {
        assertThat(readNiceValues(RESTRICTED_OPTION, "setsid")).containsExactly("7", "0");
    }

    /** Without this capability, the kernel refuses a second change within 100 ms. Only root has it in the other tests. */
    @Test
    void unprivilegedNodeRetriesARefusedRestore() throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can change the bounding set");

        assertThat(readNiceValues(
                        RESTRICTED_OPTION, "setsid", "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"))
                .containsExactly("7", "0");
    }

    @Test
    void nodeOnAnIdleMachineKeepsItsPriority() throws IOException {
        assertThat(readNiceValues("-Dunrelated=0", "setsid")).containsExactly("0", "0");
    }

    @Test
    void sessionOfAShellKeepsItsPriority() throws IOException {
        assertThat(readNiceValues(RESTRICTED_OPTION, "setsid", "sh", "-c", "\"$@\"; exit", "sh"))
                .containsExactly("0", "0");
    }

    private static List<String> readNiceValues(String jvmOption, String... commandPrefix) throws IOException {
        assumeTrue(Files.exists(AUTOGROUP_FILE), "the kernel has no autogroup scheduling");
        List<String> command = new ArrayList<>(List.of(commandPrefix));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(jvmOption, "-cp", System.getProperty("java.class.path"), Child.class.getName()));
        return new ProcessBuilder(command).start().inputReader().readAllLines();
    }

    /** Prints its session's nice value during and after a start. */
    static final class Child {
        private Child() {}

        static void main() throws IOException, InterruptedException {
            // The previous test's change also counts towards the kernel's limit, and lowering is not retried.
            Thread.sleep(100);
            SessionPriority priority = SessionPriority.lowerForStart();
            printNiceValue();
            priority.restorePriority();
            printNiceValue();
        }

        private static void printNiceValue() throws IOException {
            IO.println(Files.readString(AUTOGROUP_FILE).strip().replaceFirst(".* ", ""));
        }
    }
}
