package io.relaymem.server.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes items from one producer thread to an {@link IoLoop} in order, with at most one task and wake-up per batch. */
public final class BatchQueue<T> {
    private final IoLoop target;
    private final Consumer<List<T>> consumer;
    private List<T> batch = new ArrayList<>();

    public BatchQueue(IoLoop target, Consumer<List<T>> consumer) {
        this.target = target;
        this.consumer = consumer;
    }

    public void add(T item) {
        batch.add(item);
    }

    public boolean isEmpty() {
        return batch.isEmpty();
    }

    /** Delivers the items added so far: during this call if the producer is the target loop. */
    public void flush() {
        if (batch.isEmpty()) {
            return;
        }
        List<T> items = batch;
        batch = new ArrayList<>(items.size());
        if (target.getEventLoop().inEventLoop()) {
            consumer.accept(items);
        } else {
            target.execute(() -> consumer.accept(items));
        }
    }
}
