package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.api.RecallRequest;
import io.relaymem.client.core.RecallReply;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** One cluster's answer to a recall across namespaces. */
record PrefixRecall(List<NamespacedMemory> memories) {
    private static final Comparator<NamespacedMemory> BY_SCORE =
            Comparator.comparing(found -> Objects.requireNonNull(found.memory().score()));
    private static final Comparator<NamespacedMemory> BY_TIME = Comparator.comparing((NamespacedMemory found) ->
                    Objects.requireNonNull(found.memory().updatedAt()))
            .thenComparingLong(found -> found.memory().version());

    static PrefixRecall copyOf(RecallReply reply) {
        List<String> namespaces = reply.copyNamespaces();
        List<Memory> memories = Recall.copyOf(reply).memories();
        return new PrefixRecall(IntStream.range(0, memories.size())
                .mapToObj(row -> new NamespacedMemory(namespaces.get(row), memories.get(row)))
                .toList());
    }

    /** Returns the best of all {@code answers}, in the order of a node. The stable sort keeps that of each namespace. */
    static List<NamespacedMemory> mergeAnswers(List<PrefixRecall> answers, RecallRequest.AcrossNamespaces request) {
        return answers.stream()
                .flatMap(answer -> answer.memories().stream())
                .sorted((request.vector() == null ? BY_TIME : BY_SCORE)
                        .reversed()
                        .thenComparing(found -> found.namespace().getBytes(UTF_8), Arrays::compareUnsigned))
                .limit(request.limit())
                .toList();
    }
}
