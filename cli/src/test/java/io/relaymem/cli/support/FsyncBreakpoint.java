package io.relaymem.cli.support;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Makes a node's disk hang, with no hook in the product: a debugger breakpoint suspends each thread that calls
 * {@code FileChannel.force}, and all other threads keep running.
 */
public final class FsyncBreakpoint implements AutoCloseable {
    /** The options with which the nodes must be started. */
    public static final List<String> JVM_OPTIONS =
            List.of("-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0");

    private static final Pattern DEBUG_PORT = Pattern.compile("dt_socket at address: (\\d+)");

    private final VirtualMachine machine;

    /** Blocks every fsync of the node until {@link #close}. */
    public FsyncBreakpoint(LocalCluster cluster, int nodeId) {
        machine = attachDebugger(cluster.getConsoleFile(nodeId));
        Method force = machine.classesByName("sun.nio.ch.FileChannelImpl")
                .getFirst()
                .methodsByName("force")
                .getFirst();
        BreakpointRequest request = machine.eventRequestManager().createBreakpointRequest(force.location());
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.enable();
    }

    /** Lets the oldest blocked fsync proceed, if there is one. */
    public void releaseOneFsync() {
        try {
            EventSet events = machine.eventQueue().remove(1);
            if (events != null) {
                events.resume();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        machine.dispose();
    }

    static VirtualMachine attachDebugger(Path consoleFile) {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        try {
            Map<String, Connector.Argument> arguments = connector.defaultArguments();
            arguments.get("hostname").setValue("127.0.0.1");
            arguments
                    .get("port")
                    .setValue(DEBUG_PORT
                            .matcher(Files.readString(consoleFile))
                            .results()
                            .toList()
                            .getLast()
                            .group(1));
            return connector.attach(arguments);
        } catch (IOException | IllegalConnectorArgumentsException e) {
            throw new AssertionError("cannot attach to the debug port in " + consoleFile, e);
        }
    }
}
