package io.relaymem.bench.spi;

import io.netty.channel.EventLoop;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.workload.Action;
import io.relaymem.client.RelaymemClient;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** A running system under test. */
public interface Target extends AutoCloseable {
    String getName();

    /** Returns the ids of the system's running processes, whose CPU time and memory are sampled. Any thread may call it. */
    List<Long> getProcessIds();

    /**
     * Opens one client for a generator thread. It is called on the main thread and may block.
     *
     * @param loop the thread's epoll event loop
     */
    Driver openDriver(EventLoop loop, DriverOptions driverOptions);

    /** Like {@link #openDriver}, for {@code clientCount} plain clients. */
    default Driver openPlainDriver(EventLoop loop, DriverOptions driverOptions, int clientCount) {
        throw new BenchException("client=plain is not supported for " + getName());
    }

    /** Like {@link #openDriver}, through the client's public API. */
    default Driver openApiDriver(EventLoop loop, DriverOptions driverOptions) {
        throw new BenchException("client=api is not supported for " + getName());
    }

    /** Opens a client with the whole API, for the noisy user. */
    default RelaymemClient connectClient() {
        throw new BenchException("noisy_user_scale must be 0 for " + getName());
    }

    /** Performs {@code action}, blocking, and returns a description such as "killed node 2". */
    String applyAction(Action action);

    /** Waits for the actions that {@link #applyAction} has only started. */
    default List<BackgroundResult> waitForBackgroundActions() {
        return List.of();
    }

    /** Returns how the namespaces are divided, if the system has several clusters. */
    default Optional<Sharding> findSharding() {
        return Optional.empty();
    }

    /** Returns the leader's epoch or term, which shows whether a run had an election. */
    default Optional<Long> findEpoch() {
        return Optional.empty();
    }

    /** Returns the nodes that may be on other machines, to which the network's round trip is measured. */
    default List<InetSocketAddress> listRemoteNodes() {
        return List.of();
    }

    /** Compares the state of all replicas, after the load has ended. */
    default ReplicaComparison compareReplicas() {
        return ReplicaComparison.NOT_SUPPORTED;
    }

    /** Deletes the benchmark's data before {@link #close}. Only a system that outlives the benchmark needs to. */
    default void deleteNamespaces(List<String> namespaces) {}

    @Override
    void close();
}
