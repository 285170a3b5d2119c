package io.relaymem.simulator.disk;

/** The death of a simulated process inside a file operation. It is an error, so that no production code handles it. */
public final class SimulatedCrash extends Error {
    private static final long serialVersionUID = 1;

    SimulatedCrash() {
        super("simulated crash", null, false, false);
    }
}
