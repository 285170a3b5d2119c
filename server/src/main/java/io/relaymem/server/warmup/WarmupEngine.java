package io.relaymem.server.warmup;

import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.core.EngineStateMachine;
import java.nio.ByteBuffer;

/** Applies warm-up requests directly to a temporary engine, without a log or peers. */
final class WarmupEngine implements WarmupBackend {
    private final MemoryEngine engine;
    private long lastIndex;

    WarmupEngine(int dimension) {
        engine = new MemoryEngine(EngineOptions.of(dimension, Long.MAX_VALUE));
    }

    @Override
    public MemoryEngine getEngine() {
        return engine;
    }

    @Override
    public void submitWrite(WriteSubmission write) {
        ByteBuffer command = ByteBuffer.wrap(write.getCommand());
        write.complete(EngineStateMachine.toOutcome(
                engine.applyWrite(1, ++lastIndex, System.currentTimeMillis(), command, 0, command.limit())));
    }

    @Override
    public void submitRead(ReadSubmission read) {
        read.allow();
    }

    @Override
    public long poll() {
        return Long.MAX_VALUE;
    }

    @Override
    public void close() {
        engine.close();
    }
}
