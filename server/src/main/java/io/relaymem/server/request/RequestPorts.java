package io.relaymem.server.request;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The clock and the threads of a {@link RequestScheduler}, which the simulator replaces.
 *
 * @param clock monotonic nanoseconds, as the replica reads them
 * @param loop runs tasks on the scheduler's own thread, and then an iteration
 * @param replicaLoop runs tasks on the replica's thread, in order
 * @param workers runs the recalls that would block the loop
 * @param workerQueue shared by all loops that use those workers
 */
public record RequestPorts(
        LongSupplier clock, Executor loop, Executor replicaLoop, Executor workers, WorkerQueue workerQueue) {}
