package io.relaymem.server.request;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Passes items from one producer thread to an executor in order, with one task for each batch. */
final class BatchQueue<T> {
    private final Executor target;
    private final Consumer<List<T>> consumer;
    private List<T> batch = new ArrayList<>();

    BatchQueue(Executor target, Consumer<List<T>> consumer) {
        this.target = target;
        this.consumer = consumer;
    }

    void add(T item) {
        batch.add(item);
    }

    boolean isEmpty() {
        return batch.isEmpty();
    }

    /** Delivers the items added so far. */
    void flush() {
        if (batch.isEmpty()) {
            return;
        }
        List<T> items = batch;
        batch = new ArrayList<>(items.size());
        target.execute(() -> consumer.accept(items));
    }
}
