package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.Operation;
import io.relaymem.api.filter.Comparison;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ImmutableRequestTest {
    private static final byte[] NAMESPACE = "u1".getBytes(UTF_8);

    @Test
    void queryOptionsReturnCopies() {
        assertOptionsReturnCopies(
                Query::list,
                query -> query.toRequest(NAMESPACE),
                List.of(
                        query -> query.withTags("food"),
                        query -> query.withFilter(new MemoryFilter().withoutTags("pets")),
                        query -> query.withLimit(3),
                        query -> query.withCursor("cursor"),
                        query -> query.withMinIndex(7),
                        Query::withAllFields));
        assertOptionsReturnCopies(
                () -> Query.search(1, 2),
                query -> query.toRequest(NAMESPACE),
                List.of(
                        query -> query.withMinScore(0.5),
                        query -> query.withExact(false),
                        query -> query.withLimit(3)));
    }

    @Test
    void changeOptionsReturnCopies() {
        assertOptionsReturnCopies(
                () -> Change.update("m1"),
                Change::toOperation,
                List.of(
                        change -> change.withText("tea"),
                        change -> change.withTags("food"),
                        change -> change.withVector(1, 2),
                        change -> change.withMetadata("{}"),
                        change -> change.withTtl(Duration.ofHours(1)),
                        change -> change.ifVersion(7)));
    }

    @Test
    void filterConditionsReturnCopies() {
        MemoryFilter base = new MemoryFilter().withAllTags("a").whereMetadata("n", Comparison.GREATER, 1);
        String baseJson = base.toJson();

        MemoryFilter derived = base.withAnyTag("b")
                .withoutTags("c")
                .whereMetadata("n", Comparison.LESS, 5)
                .whereMetadata("/o/s", Comparison.EQUAL, null)
                .whereCreated(Comparison.LESS, Instant.ofEpochMilli(8))
                .whereUpdated(Comparison.LESS, Instant.ofEpochMilli(9));

        assertThat(base.toJson()).isEqualTo(baseJson);
        assertThat(derived.toJson().replace('"', '\''))
                .isEqualTo("{'tags':{'all':['a'],'any':['b'],'none':['c']},"
                        + "'metadata':{'n':{'gt':1,'lt':5},'/o/s':{'eq':null}},"
                        + "'created_at_ms':{'lt':8},'updated_at_ms':{'lt':9}}");
    }

    @Test
    void combinedFiltersLeaveTheirPartsUnchanged() {
        MemoryFilter byId = new MemoryFilter().whereId(Comparison.IN, List.of("m1", "m2"));
        MemoryFilter byKey = new MemoryFilter().whereMetadata("done", Comparison.EXISTS, true);

        MemoryFilter combined = MemoryFilter.anyOf(byId, MemoryFilter.allOf(MemoryFilter.not(byKey), byId))
                .whereId(Comparison.NOT_EQUAL, "m3");

        assertThat(combined.toJson().replace('"', '\''))
                .isEqualTo("{'or':[{'id':{'in':['m1','m2']}},{'and':[{'not':{'metadata':{'done':{'exists':true}}}},"
                        + "{'id':{'in':['m1','m2']}}]}],'id':{'ne':'m3'}}");
        assertThat(byId.toJson()).isEqualTo("{\"id\":{\"in\":[\"m1\",\"m2\"]}}");
        assertThat(Query.list().withFilter(combined).toRequest(NAMESPACE))
                .extracting("filter")
                .isNotNull();
        assertThatThrownBy(() -> byKey.whereMetadata("n", Comparison.IN, List.of(1, Double.NaN)))
                .hasMessageContaining("finite");
    }

    @Test
    void mutableArgumentsAreCopied() {
        float[] vector = {1, 2};
        String[] tags = {"a"};
        byte[] bytes = {'a'};
        AtomicLong operand = new AtomicLong(1);
        Change change = Change.remember("a", "a").withTags(tags).withVector(vector);
        Change parsed = Change.copyOf(new Operation.Remember(
                bytes, bytes, List.of(bytes), vector, null, Operation.NO_TTL, Operation.ANY_VERSION));
        Query query = Query.search(vector).withTags(tags);
        MemoryFilter filter = new MemoryFilter().withAnyTag(tags).whereMetadata("n", Comparison.EQUAL, operand);
        String filterJson = filter.toJson();

        vector[0] = 9;
        tags[0] = "b";
        bytes[0] = 'b';
        operand.set(9);

        Change expected = Change.remember("a", "a").withTags("a").withVector(1, 2);
        assertThat(change).usingRecursiveComparison().isEqualTo(expected);
        assertThat(parsed).usingRecursiveComparison().isEqualTo(expected);
        assertThat(query)
                .usingRecursiveComparison()
                .isEqualTo(Query.search(1, 2).withTags("a"));
        assertThat(filter.toJson()).isEqualTo(filterJson);
    }

    /** Checks that each option changes only its result, and that its result keeps every other option. */
    private static <T> void assertOptionsReturnCopies(
            Supplier<T> factory, Function<T, Object> toRequest, List<UnaryOperator<T>> options) {
        Object defaultRequest = toRequest.apply(factory.get());
        for (UnaryOperator<T> option : options) {
            T base = factory.get();
            T derived = option.apply(base);

            assertThat(toRequest.apply(base)).usingRecursiveComparison().isEqualTo(defaultRequest);
            assertThat(toRequest.apply(derived)).usingRecursiveComparison().isNotEqualTo(defaultRequest);
            for (UnaryOperator<T> other : options) {
                assertThat(toRequest.apply(other.apply(derived)))
                        .usingRecursiveComparison()
                        .isEqualTo(toRequest.apply(option.apply(other.apply(base))));
            }
        }
    }
}
