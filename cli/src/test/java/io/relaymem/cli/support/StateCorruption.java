package io.relaymem.cli.support;

import com.sun.jdi.ClassNotLoadedException;
import com.sun.jdi.InvalidTypeException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VirtualMachine;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.engine.compat.Version2RequestIds;

/** Changes the state of a running node through a debugger. The node needs {@link FsyncBreakpoint#JVM_OPTIONS}. */
public final class StateCorruption {
    private StateCorruption() {}

    /** Gives the node another state than its peers have, as a different apply would. Its snapshots match its digest. */
    public static void corruptState(LocalCluster cluster, int nodeId) {
        VirtualMachine machine = FsyncBreakpoint.attachDebugger(cluster.getConsoleFile(nodeId));
        try {
            ReferenceType type =
                    machine.classesByName(Version2RequestIds.class.getName()).getFirst();
            for (ObjectReference table : type.instances(0)) {
                table.setValue(type.fieldByName("displacedResultCount"), machine.mirrorOf(1_234_567L));
            }
        } catch (InvalidTypeException | ClassNotLoadedException e) {
            throw new AssertionError("cannot change the digest of node " + nodeId, e);
        } finally {
            machine.dispose();
        }
    }
}
