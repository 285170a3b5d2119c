package io.relaymem.peers.cluster;

import java.util.List;
import java.util.stream.Stream;

/** Operations on a process together with its descendants, such as PostgreSQL's backends. */
public final class ProcessTrees {
    private ProcessTrees() {}

    public static Stream<Long> listProcessIds(Process process) {
        return Stream.concat(Stream.of(process.pid()), process.descendants().map(ProcessHandle::pid));
    }

    public static void killProcesses(Process process) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
