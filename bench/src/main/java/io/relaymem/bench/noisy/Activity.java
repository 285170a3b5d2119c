package io.relaymem.bench.noisy;

/** One kind of expensive use of a namespace, with the checks of its answers. */
interface Activity {
    void loadMemories();

    /** Sends one round of requests, and waits for their answers. */
    void runIteration();

    /** Checks the namespace after the last iteration. */
    void checkFinalState();
}
