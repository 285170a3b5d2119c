package io.relaymem.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.util.concurrent.MoreExecutors;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Futures;
import io.relaymem.api.HashSlots;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.quota.NamespaceUsage;
import io.relaymem.engine.quota.Quota;
import io.relaymem.engine.quota.QuotaChange;
import io.relaymem.engine.quota.QuotaTable;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.request.ClusterBarrier;
import io.relaymem.server.request.PreallocatedErrors;
import io.relaymem.server.request.ReplicaGateway;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests for usage and quotas of both protocols with JSON. Any thread may call it. Failures are {@link RequestException}s. */
public final class UsageService {
    private static final Logger LOGGER = LoggerFactory.getLogger(UsageService.class);
    private static final int MAX_PENDING_REPORTS = 16;
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(1);

    /** A report visits every namespace, so all together take at most one core. */
    private final Executor reportExecutor = MoreExecutors.newSequentialExecutor(
            Thread.ofPlatform().name("usage").daemon()::start);

    private final Semaphore reportPermits = new Semaphore(MAX_PENDING_REPORTS);
    private final List<NamespaceSampler> samplers = new CopyOnWriteArrayList<>();
    private final OutdatedClients outdatedClients = new OutdatedClients();
    private final ReplicaGateway replica;

    @SuppressWarnings("ArrayRecordComponent") // Ranks are compared by their components.
    private record RankedName(byte[] name, long rank) {}

    public UsageService(ReplicaGateway replica) {
        this.replica = replica;
    }

    public OutdatedClients getOutdatedClients() {
        return outdatedClients;
    }

    public void addSampler(NamespaceSampler sampler) {
        samplers.add(sampler);
    }

    /** Ranks the namespaces that {@code isReadable}: by their bytes in this cluster, or by the requests that this node received. */
    public CompletableFuture<String> reportNamespaces(UsageQuery query, Predicate<byte[]> isReadable) {
        return runReport(() -> {
            MinMaxPriorityQueue<RankedName> top = MinMaxPriorityQueue.orderedBy(
                            Comparator.comparingLong(RankedName::rank)
                                    .reversed()
                                    .thenComparing(RankedName::name, Arrays::compareUnsigned))
                    .maximumSize(query.limit())
                    .create();
            visitRanks(query, (name, rank) -> {
                if ((top.size() < query.limit() || rank >= Objects.requireNonNull(top.peekLast()).rank)
                        && isReadable.test(name)) {
                    top.add(new RankedName(name, rank));
                }
            });
            return renderNamespaces(top.stream().sorted(top.comparator()).toList(), query.isByRequests());
        });
    }

    /** Reports the bytes of each hash slot, and the requests for it that this node received in the last minute, or within {@code maxAgeMs}. */
    public CompletableFuture<String> reportSlots(@Nullable Long maxAgeMs) {
        if (maxAgeMs != null && maxAgeMs < 0) {
            throw RequestErrors.createInvalid("max_age_ms must not be negative, got " + maxAgeMs);
        }
        long maxAgeNanos = maxAgeMs == null ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(maxAgeMs);
        return runReport(() -> {
            long[] bytes = new long[HashSlots.SLOT_COUNT];
            long[] requests = new long[HashSlots.SLOT_COUNT];
            replica.getEngine()
                    .scanUsage(new byte[0], usage -> bytes[HashSlots.computeSlot(usage.name())] += usage.bytes());
            samplers.forEach(sampler -> sampler.visitSlots(
                    MonotonicClock.getNanos(), maxAgeNanos, (slot, count) -> requests[slot] += count));
            return JsonNodeFactory.instance
                    .objectNode()
                    .putPOJO("bytes", bytes)
                    .putPOJO("requests", requests)
                    .put("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime())
                    .toString();
        });
    }

    public CompletableFuture<String> listQuotas() {
        return runReport(this::renderQuotas);
    }

    /** Validates and commits a change, and then lists the quotas. A null limit keeps its value, unless {@code remove} is set. */
    public CompletableFuture<String> changeQuota(
            byte[] prefix, @Nullable Long maxBytes, @Nullable Long maxTotalBytes, boolean remove) {
        if (maxBytes == null && maxTotalBytes == null && !remove) {
            throw RequestErrors.createInvalid("max_bytes, max_total_bytes or remove is required");
        }
        QuotaChange change = new QuotaChange(
                UsageQuery.checkPrefix(prefix),
                checkLimit("max_bytes", maxBytes),
                checkLimit("max_total_bytes", maxTotalBytes),
                remove);
        // The barrier keeps a lagging node from basing the change on an outdated quota.
        return submitBarrier()
                .thenComposeAsync(_ -> commitChange(change), replica.getLoop())
                .thenApplyAsync(_ -> renderQuotas(), reportExecutor);
    }

    private CompletableFuture<@Nullable Void> commitChange(QuotaChange change) {
        replica.requireClusterVersion(2, "a quota");
        QuotaTable table = replica.getEngine().getQuotas();
        if (table.isFullFor(change.prefix()) && !change.isInForce(table)) {
            throw RequestErrors.createTooLarge("the number of quotas", QuotaTable.MAX_QUOTA_COUNT, "prefixes");
        }
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        replica.submitSettingsEntry(change.encodeEntry(table), outcome -> {
            if (outcome instanceof MaintenanceOutcome.Unavailable(Refusal refusal, String reason)) {
                result.completeExceptionally(PreallocatedErrors.createError(refusal, reason));
            } else if (change.isInForce(replica.getEngine().getQuotas())) {
                LOGGER.info(
                        "An operator changed the quota of prefix {}: max_bytes {}, max_total_bytes {}, remove {}",
                        TextNode.valueOf(new String(change.prefix(), UTF_8)),
                        change.maxBytes(),
                        change.maxTotalBytes(),
                        change.remove());
                result.complete(null);
            } else {
                result.completeExceptionally(new RequestException(
                        ErrorCode.REPLICA_BEHIND,
                        "another change of the quotas committed first; this one is safe to repeat"));
            }
        });
        return result;
    }

    private static @Nullable Long checkLimit(String field, @Nullable Long limitBytes) {
        if (limitBytes != null && limitBytes < 0) {
            throw RequestErrors.createMismatch(field, "at least 0; to end a limit, use remove", limitBytes);
        }
        return limitBytes;
    }

    private CompletableFuture<String> runReport(Supplier<String> report) {
        if (!reportPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(PreallocatedErrors.OVERLOADED);
        }
        return submitBarrier()
                .thenApplyAsync(_ -> report.get(), reportExecutor)
                .whenComplete((_, _) -> reportPermits.release());
    }

    private CompletableFuture<Boolean> submitBarrier() {
        if (!replica.isLoaded()) {
            return CompletableFuture.failedFuture(PreallocatedErrors.LOADING);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        long deadlineNanos = MonotonicClock.getNanos() + BARRIER_TIMEOUT.toNanos();
        replica.getLoop().execute(() -> replica.submitRead(new ClusterBarrier<>(deadlineNanos, () -> true, result)));
        return result;
    }

    private void visitRanks(UsageQuery query, ObjLongConsumer<byte[]> visitor) {
        if (!query.isByRequests()) {
            replica.getEngine().scanUsage(query.prefix(), usage -> visitor.accept(usage.name(), usage.bytes()));
            return;
        }
        Map<ByteBuffer, Long> countsByName = new HashMap<>();
        samplers.forEach(sampler -> sampler.visitNamespaces(
                MonotonicClock.getNanos(), (name, count) -> countsByName.merge(name, count, Long::sum)));
        ByteBuffer prefix = ByteBuffer.wrap(query.prefix());
        countsByName.forEach((name, count) -> {
            if (name.slice(0, Math.min(name.limit(), prefix.limit())).equals(prefix)) {
                byte[] bytes = new byte[name.limit()];
                name.get(0, bytes);
                visitor.accept(bytes, count);
            }
        });
    }

    private String renderNamespaces(List<RankedName> ranking, boolean isByRequests) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode rows = json.putArray("namespaces");
        for (RankedName ranked : ranking) {
            NamespaceUsage usage = replica.getEngine().readUsage(ranked.name);
            ObjectNode row = rows.addObject()
                    .put("namespace", new String(ranked.name, UTF_8))
                    .put("bytes", isByRequests ? usage.bytes() : ranked.rank)
                    .put("memories", usage.memoryCount());
            if (isByRequests) {
                row.put("requests", ranked.rank);
            }
        }
        return json.toString();
    }

    private String renderQuotas() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode rows = json.putArray("quotas");
        for (QuotaTable.Row row : replica.getEngine().getQuotas().listRows()) {
            rows.addObject()
                    .put("prefix", new String(row.quota().prefix(), UTF_8))
                    .put("max_bytes", findLimit(row.quota().maxBytes()))
                    .put("max_total_bytes", findLimit(row.quota().maxTotalBytes()))
                    .put(
                            "total_bytes",
                            row.total() == null
                                    ? null
                                    : Long.valueOf(row.total().sumBytes()));
        }
        return json.toString();
    }

    private static @Nullable Long findLimit(long limitBytes) {
        return limitBytes == Quota.NO_LIMIT ? null : limitBytes;
    }

    /** Passes the outcome of {@code result} to one of the handlers, on {@code loop}. Any other failure is fatal there. */
    public static void deliverResult(
            CompletableFuture<String> result,
            IoLoop loop,
            Consumer<String> onJson,
            Consumer<RequestException> onError) {
        var _ = result.whenComplete((_, _) -> loop.execute(() -> {
            try {
                onJson.accept(Futures.waitForResult(result));
            } catch (RequestException e) {
                onError.accept(e);
            }
        }));
    }
}
