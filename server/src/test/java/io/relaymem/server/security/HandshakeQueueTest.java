package io.relaymem.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final HandshakeQueue queue = new HandshakeQueue(deferredTasks::add);
    private final List<String> steps = new ArrayList<>();

    @Test
    void newestStartsFirstAndFinishesBeforeTheNextAndAnAbandonedOneNeverStarts() {
        addHandshake("a");
        Runnable abandoned = addHandshake("b");
        addHandshake("c");
        queue.removeHandshake(abandoned);
        deferredTasks.remove().run();
        addHandshake("d");

        while (!deferredTasks.isEmpty()) {
            deferredTasks.remove().run();
        }

        assertThat(steps).containsExactly("start c", "finish c", "start d", "finish d", "start a", "finish a");
    }

    private Runnable addHandshake(String name) {
        Runnable handshake = () -> {
            steps.add("start " + name);
            deferredTasks.add(() -> steps.add("finish " + name));
        };
        queue.addHandshake(handshake);
        return handshake;
    }
}
