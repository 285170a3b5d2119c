package io.relaymem.peers.redis;

import io.netty.channel.EventLoop;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.peers.cluster.NodeLayout;
import io.relaymem.peers.driver.Call;
import io.relaymem.peers.driver.MemoryCodec;
import io.relaymem.peers.resp.RespConnection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Maps memories to Redis: a string for each, and, if the workload reads them, a sorted set for each tag and a vector set
 * for each namespace. Every recall is one native command.
 */
final class RedisConnection extends RespConnection {
    static final int SYNCED_REPLICA_COUNT = NodeLayout.NODE_COUNT / 2 + 1;

    /** The candidates that a search or an insertion explores in the HNSW graph. */
    private static final int EXPLORATION_FACTOR = 32;

    private static final byte[] NO_BYTES = {};
    private static final byte[] WILDCARD = {'*'};

    /** VREM precedes VADD, because Redis 8.8.0 neither logs nor replicates a VADD of an existing element. */
    private static final String WRITE_FUNCTION = """
            #!lua name=memories
            redis.register_function('write_memory', function(keys, arguments)
            local id, tagPrefix, value, vector, time = unpack(arguments)
            local function updateTags(command, memory, ...)
              local offset = 2
              for _ = 1, memory:byte(1) do
                local last = offset + memory:byte(offset)
                redis.call(command, tagPrefix .. memory:sub(offset + 1, last), ...)
                offset = last + 1
              end
            end
            local previous
            if value then previous = redis.call('SET', keys[1], value, 'GET')
            else previous = redis.call('GETDEL', keys[1]) end
            if previous then
              updateTags('ZREM', previous, id)
              redis.call('VREM', keys[2], id)
            end
            if value then
              updateTags('ZADD', value, time, id)
              if #vector > 0 then redis.call('VADD', keys[2], 'FP32', vector, id, 'EF', %d, 'SETATTR', value) end
            end
            end)
            """.formatted(EXPLORATION_FACTOR);

    private final boolean maintainIndexes;
    private final int appliedReplicaCount;
    private boolean functionLoaded;

    RedisConnection(EventLoop loop, InetSocketAddress address, boolean maintainIndexes, int appliedReplicaCount) {
        super(loop, address);
        this.maintainIndexes = maintainIndexes;
        this.appliedReplicaCount = appliedReplicaCount;
    }

    @Override
    public CompletableFuture<?> sendWrites(List<Call> calls) {
        List<List<Object>> commands = new ArrayList<>();
        if (maintainIndexes) {
            if (!functionLoaded) {
                commands.add(List.of("FUNCTION", "LOAD", "REPLACE", WRITE_FUNCTION));
                functionLoaded = true;
            }
            calls.forEach(call -> commands.add(createIndexedWrite(call)));
        } else {
            commands.addAll(createPlainWrites(calls));
        }
        // WAIT also makes the replicas report at once. Without a timeout, a reply implies the requested count.
        commands.add(List.of("WAIT", appliedReplicaCount, 0));
        commands.add(List.of("WAITAOF", 0, SYNCED_REPLICA_COUNT, 0));
        return sendCommands(commands);
    }

    /** Reordering is safe, because the load generator never has two writes of one key in flight. */
    private static List<List<Object>> createPlainWrites(List<Call> calls) {
        List<Object> set = new ArrayList<>(List.of("MSET"));
        List<Object> delete = new ArrayList<>(List.of("DEL"));
        for (Call call : calls) {
            if (call.getOperation() instanceof Operation.Remember) {
                set.add(call.createKey());
                set.add(call.createValue());
            } else {
                delete.add(call.createKey());
            }
        }
        return Stream.of(set, delete).filter(command -> command.size() > 1).toList();
    }

    private static List<Object> createIndexedWrite(Call call) {
        List<Object> command =
                new ArrayList<>(List.of("FCALL", "write_memory", 2, call.createKey(), createVectorSetKey(call)));
        byte[] tagPrefix = createTagKey(call, NO_BYTES);
        if (call.getOperation() instanceof Operation.Remember memory) {
            command.addAll(List.of(
                    memory.id(),
                    tagPrefix,
                    MemoryCodec.encodeMemory(memory, false),
                    MemoryCodec.encodeVector(memory.vector()),
                    System.currentTimeMillis()));
        } else {
            command.addAll(List.of(((Operation.Forget) call.getOperation()).id(), tagPrefix));
        }
        return command;
    }

    @Override
    public CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls) {
        if (calls.getFirst().request() instanceof RecallRequest.Get) {
            return super.sendRecalls(calls);
        }
        return sendCommands(
                        calls.stream().map(RedisConnection::createRankedRecall).toList())
                .thenApply(replies -> IntStream.range(0, calls.size())
                        .mapToObj(i -> selectMemories(calls.get(i), replies.get(i)))
                        .toList());
    }

    private static List<Object> createRankedRecall(Call call) {
        if (call.request() instanceof RecallRequest.ListByTags list) {
            byte[] key = createTagKey(call, list.tags().getFirst());
            byte[] pattern = call.createKey(':', WILDCARD);
            return List.of("SORT_RO", key, "BY", "nosort", "DESC", "LIMIT", 0, list.limit(), "GET", pattern);
        }
        RecallRequest.Search search = (RecallRequest.Search) call.request();
        byte[] key = createVectorSetKey(call);
        byte[] vector = MemoryCodec.encodeVector(search.vector());
        // Without NOTHREAD, Redis starts a thread for each search, which costs more than the search of a small set.
        return List.of(
                "VSIM", key, "FP32", vector, "WITHATTRIBS", "COUNT", search.k(), "EF", EXPLORATION_FACTOR, "NOTHREAD");
    }

    /** VSIM replies with pairs of an id and its attribute, which holds the memory. */
    private static List<byte[]> selectMemories(Call call, List<byte[]> reply) {
        return call.request() instanceof RecallRequest.Search
                ? IntStream.range(0, reply.size() / 2)
                        .mapToObj(i -> reply.get(2 * i + 1))
                        .toList()
                : reply;
    }

    private static byte[] createTagKey(Call call, byte[] tag) {
        return call.createKey('#', tag);
    }

    private static byte[] createVectorSetKey(Call call) {
        return call.createKey('@', NO_BYTES);
    }
}
