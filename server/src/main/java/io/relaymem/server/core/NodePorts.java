package io.relaymem.server.core;

import io.relaymem.consensus.port.BufferAllocator;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.Transport;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.StorageListener;
import io.relaymem.storage.file.Disk;
import java.util.random.RandomGenerator;

/** Everything that a host, real or simulated, provides to a {@link NodeCore}. */
public record NodePorts(
        Clock clock,
        RandomGenerator random,
        Transport transport,
        Disk disk,
        BufferAllocator logAllocator,
        StorageExecutors executors,
        ApplyThreads applyThreads,
        ReplicaListener replicaListener,
        StorageListener storageListener,
        StateMachineHook hook) {}
