package io.relaymem.cli.support;

import com.sun.jdi.ClassNotLoadedException;
import com.sun.jdi.InvalidTypeException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VirtualMachine;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.engine.format.Settings;

/** Changes the state of a running node through a debugger. The node needs {@link FsyncBreakpoint#JVM_OPTIONS}. */
public final class StateCorruption {
    private StateCorruption() {}

    /** Gives the node another digest, which its later snapshots keep, by altering a limit that no test reaches. */
    public static void corruptState(LocalCluster cluster, int nodeId) {
        VirtualMachine machine = FsyncBreakpoint.attachDebugger(cluster.getConsoleFile(nodeId));
        try {
            ReferenceType type = machine.classesByName(Settings.class.getName()).getFirst();
            for (ObjectReference settings : type.instances(0)) {
                settings.setValue(type.fieldByName("maxRequestIdCount"), machine.mirrorOf(1_234_567));
            }
        } catch (InvalidTypeException | ClassNotLoadedException e) {
            throw new AssertionError("cannot change the settings of node " + nodeId, e);
        } finally {
            machine.dispose();
        }
    }
}
