package io.relaymem.server.testing;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.LoggerFactory;

/** Collects what this JVM logs until it is closed: by default, the warnings and errors. */
public final class LogCapture extends AppenderBase<ILoggingEvent> implements AutoCloseable {
    private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();

    private final Level minLevel;

    public LogCapture() {
        this(Level.WARN);
    }

    public LogCapture(Level minLevel) {
        this.minLevel = minLevel;
        start();
        rootLogger.addAppender(this);
    }

    /** Each message starts with its level and ends with its stack trace. */
    public BlockingQueue<String> getMessages() {
        return messages;
    }

    public boolean hasMessage(String expectedPart) {
        return messages.stream().anyMatch(message -> message.contains(expectedPart));
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (event.getLevel().isGreaterOrEqual(minLevel)) {
            messages.add(event.getLevel() + " " + event.getFormattedMessage()
                    + ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
    }

    @Override
    public void close() {
        rootLogger.detachAppender(this);
    }
}
