package io.relaymem.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.relaymem.bench.check.AnswerChecker;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.check.HistoryChecker;
import io.relaymem.bench.check.Violations;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.data.KeySpace;
import io.relaymem.bench.data.RequestFactory;
import io.relaymem.bench.data.RequestKind;
import io.relaymem.bench.measure.Measurements;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.Sharding;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.ClientType;
import io.relaymem.bench.workload.Workload;
import io.relaymem.server.loop.TimeSlice;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The generator threads, with one blocking method for each step of a benchmark. */
public final class LoadGenerator implements AutoCloseable {
    private final Dataset dataset;
    private final @Nullable Sharding sharding;
    private final EventLoopGroup loops;

    private final List<GeneratorThread> threads = new ArrayList<>();
    private final Violations answerViolations = new Violations();
    private final Arena historyArena = Arena.ofShared();

    public LoadGenerator(Target target, Dataset dataset, int threadCount, long seed) {
        this.dataset = dataset;
        sharding = target.findSharding().orElse(null);
        loops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("generator", true), EpollIoHandler.newFactory());
        Workload workload = dataset.workload();
        SplittableRandom seeds = new SplittableRandom(seed);
        for (int number = 0; number < threadCount; number++) {
            EventLoop loop = loops.next();
            // Otherwise a woken thread can wait for milliseconds behind this process's compiler.
            loop.execute(TimeSlice.EVENT_LOOP::applyToCurrentThread);
            Driver driver = ClientPool.openClients(target, workload, loop, number, threadCount);
            threads.add(new GeneratorThread(
                    number,
                    loop,
                    driver,
                    dataset,
                    seeds.split(),
                    new RequestFactory(dataset, seeds.split()),
                    new AnswerChecker(dataset, answerViolations, historyArena),
                    new ArrayDeque<>()));
        }
    }

    /** Inserts every second key. */
    public void loadMemories() {
        KeySpace keys = dataset.keys();
        runBulk(
                "loading the memories",
                thread -> selectShare(thread, keys.getTotalKeyCount() / 2)
                        .map(memory -> 2 * memory)
                        .mapToObj(key -> Objects.requireNonNull(
                                thread.factory().tryCreateWrite(RequestKind.INSERT, keys.findNamespace(key), key))));
    }

    /** Sends {@code traffic} and waits for all answers. {@code onStart} receives the {@link System#nanoTime} of time 0. */
    public Measurements sendTraffic(Traffic traffic, LongConsumer onStart) {
        List<Measurements> measurements = threads.stream()
                .map(_ -> new Measurements(traffic.durationSeconds(), sharding))
                .toList();
        long startNanos = System.nanoTime();
        CompletableFuture<?> done = startStages(createTimedStages(traffic, measurements, startNanos));
        onStart.accept(startNanos);
        done.join();
        return measurements.stream().reduce(Measurements::addMeasurements).orElseThrow();
    }

    private Function<GeneratorThread, Stage> createTimedStages(
            Traffic traffic, List<Measurements> measurements, long startNanos) {
        Workload workload = dataset.workload();
        if (traffic.rate() == Traffic.SATURATION) {
            int concurrency = Math.ceilDiv(workload.saturationConcurrency(), threads.size());
            return thread -> new ClosedLoopStage(thread, measurements.get(thread.number()), startNanos, concurrency);
        }
        boolean independent = workload.client() == ClientType.PLAIN || workload.javaClientCount() > 0;
        int scheduleCount = independent ? threads.size() : 1;
        List<ArrivalSchedule> schedules = threads.stream()
                .limit(scheduleCount)
                .map(thread -> new ArrivalSchedule(
                        new PoissonArrivals(traffic, scheduleCount, thread.random()),
                        TimeUnit.SECONDS.toNanos(traffic.durationSeconds()),
                        TimeUnit.MICROSECONDS.toNanos(workload.sendIntervalMicros())))
                .toList();
        return thread -> new OpenLoopStage(
                thread, measurements.get(thread.number()), startNanos, schedules.get(thread.number() % scheduleCount));
    }

    /** Repeats the writes of unknown outcome, reads every key back, and checks the history of all steps so far. */
    public CheckResult checkAnswers() {
        runBulk("repeating the writes of unknown outcome", thread -> thread.unresolvedWrites().stream());
        threads.forEach(thread -> thread.unresolvedWrites().clear());
        KeySpace keys = dataset.keys();
        runBulk(
                "reading all ids back",
                thread -> selectShare(thread, keys.getTotalKeyCount())
                        .mapToObj(key -> thread.factory().createGet(keys.findNamespace(key), key)));
        List<AnswerChecker> checkers =
                threads.stream().map(GeneratorThread::checker).toList();
        Violations historyViolations = new Violations();
        long exactCount = new HistoryChecker(dataset, checkers, historyViolations).checkHistories();
        return new CheckResult(
                checkers.stream().mapToLong(AnswerChecker::getAnswerCount).sum(),
                checkers.stream().mapToLong(AnswerChecker::getRankedAnswerCount).sum(),
                exactCount,
                keys.getTotalKeyCount(),
                answerViolations.getCount() + historyViolations.getCount(),
                Stream.concat(answerViolations.getExamples().stream(), historyViolations.getExamples().stream())
                        .toList());
    }

    private IntStream selectShare(GeneratorThread thread, int totalCount) {
        return IntStream.iterate(thread.number(), number -> number < totalCount, number -> number + threads.size());
    }

    private void runBulk(String purpose, Function<GeneratorThread, Stream<GeneratedRequest>> requests) {
        startStages(thread ->
                        new BulkStage(thread, purpose, requests.apply(thread).iterator()))
                .join();
    }

    private CompletableFuture<?> startStages(Function<GeneratorThread, Stage> stages) {
        return CompletableFuture.allOf(
                threads.stream().map(stages).map(Stage::start).toArray(CompletableFuture[]::new));
    }

    @Override
    public void close() {

        threads.forEach(thread -> thread.loop().execute(thread.driver()::close));
        var _ = loops.shutdownGracefully(50, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        historyArena.close();
    }
}
