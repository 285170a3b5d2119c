package io.relaymem.bench.load;

import io.netty.channel.EventLoop;
import io.relaymem.bench.check.AnswerChecker;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.data.RequestFactory;
import io.relaymem.bench.spi.Driver;
import java.util.Deque;
import java.util.SplittableRandom;

/**
 * The state of one generator thread, used only on its event loop while a stage runs.
 *
 * @param unresolvedWrites the writes that ended with {@code OUTCOME_UNKNOWN}; their keys get no other write
 */
record GeneratorThread(
        int number,
        EventLoop loop,
        Driver driver,
        Dataset dataset,
        SplittableRandom random,
        RequestFactory factory,
        AnswerChecker checker,
        Deque<GeneratedRequest> unresolvedWrites) {}
