package io.relaymem.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import com.google.common.collect.ImmutableList;
import org.slf4j.LoggerFactory;

/** Writes a node's log on its own thread, because a stalled disk or a full pipe must not block an event loop. */
final class AsyncLogging {
    /** A full queue drops new lines. Its last fifth is reserved for warnings and errors. */
    private static final int MAX_QUEUED_LINES = 4_096;

    private static final int FLUSH_TIMEOUT_MS = 1_000;
    private static final Logger ROOT_LOGGER = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

    private AsyncLogging() {}

    /** Puts a queue in front of each configured appender. */
    static void wrapAppenders() {
        for (var appender : ImmutableList.copyOf(ROOT_LOGGER.iteratorForAppenders())) {
            AsyncAppender queue = new AsyncAppender();
            queue.setContext(ROOT_LOGGER.getLoggerContext());
            queue.setName(appender.getName());
            queue.setQueueSize(MAX_QUEUED_LINES);
            queue.setNeverBlock(true);
            queue.setMaxFlushTime(FLUSH_TIMEOUT_MS);
            queue.addAppender(appender);
            queue.start();
            ROOT_LOGGER.detachAppender(appender);
            ROOT_LOGGER.addAppender(queue);
        }
    }

    /** Writes the queued lines before the process exits. Later lines are dropped. */
    static synchronized void stopAppenders() {
        ROOT_LOGGER.detachAndStopAllAppenders();
    }
}
