package io.relaymem.engine;

import static io.relaymem.engine.EngineDriver.waitUntil;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.engine.query.SharedWork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Examples of keyword and hybrid searches. {@link ModelTest} and {@link PinnedScanTest} compare random ones with a reference. */
final class KeywordSearchTest {
    private static final int DIMENSION = 8;
    private static final long MAX_MEMORY_BYTES = 8 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineOptions.of(DIMENSION, MAX_MEMORY_BYTES));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            What happened to order ORD-48213? | Order ORD-48213 is waiting at customs | Order ORD-51877 was cancelled
            ord48213 | (ORD_48213) | ORD-48214
            2024-03-05 | Due 2024-03-05T10:30:00Z | Due 2024-05-03
            1200.50 | Paid $1,200.50 | Paid $1,300.50
            1,200,000 | 1200000 users | 1300000 users
            200 | Ports 100,200 | Ports 100,300
            v2.10 | Runs v2.10 | Runs v10.2
            ann@example.com | Mail ann@example.com. | Mail ann@com.example
            allergy | The user's allergies | The user's car
            Maria | Maria’s dog | A dog
            arachide | Allergique à l'arachide | Allergique au lait
            l'hôpital | Près d’hôpital | Près d’école
            O'Brien | Ann O’Brien's dog | Brien O. has a dog
            Don | Don called | Don't call
            Jane Doe | Jane Doe | Jane Smith
            UPS delivery | UPS delivery | DHL delivery
            ZOË strasse | zoe\u0308 lives in the Straße | Zoo
            istanbul | İSTANBUL | Ankara
            ＡＢＣ１２３ | abc-123 | abc-124
            ΟΔΌΣ | οδος | δρόμος
            the who | The Who | A band
            花生过敏 | 用户对花生过敏，不能吃。 | 用户生日喜欢花
            猫 | 她养了一只猫 | 她养了一只狗
            東京 | 来週東京へ行きます | 来週京都の東へ行きます
            コーヒー | ｺｰﾋｰショップが好き | ヒーローのコート
            バス | バスで行く | パスで行く
            서울 | 서울에서 살아요 | 울산에서 살아요
            กาแฟ | ฉันชอบดื่มกาแฟตอนเช้า | ฉันชอบดื่มชาตอนเช้า
            น้ำ | ฉันดื่มน้ำทุกวัน | ฉันดื่มนมทุกวัน
            """)
    void ranksTheMatchingTextFirst(String query, String matchingText, String otherText) {
        driver.applyOperations("n", createRemember("matching", matchingText, null));
        // The newer one would win a tie.
        driver.applyOperations("n", createRemember("other", otherText, null));

        assertThat(searchText("n", query).getIds()).startsWith("matching");
    }

    @Test
    void stopWordsAreIgnoredInEveryWrittenForm() {
        driver.applyOperations("n", createRemember("stop-words", "What does he own? He doesn't. It's what?", null));

        assertThat(searchText("n", "What does HE own? Doesn’t it's tea").memories)
                .isEmpty();
    }

    @Test
    void scoreIsBm25DividedByItsUpperBound() {
        driver.applyOperations(
                "n",
                createRemember("a", "green tea tea", null),
                createRemember("b", "green apple", null),
                createRemember("c", "coffee", null));
        double greenWeight = Math.log(1 + 1.5 / 2.5);
        double teaWeight = Math.log(1 + 2.5 / 1.5);
        double longNorm = 1.2 * (0.25 + 0.75 * 3 / 2);

        RecallResult result = searchText("n", "the green teas");

        assertThat(result.getIds()).containsExactly("a", "b");
        assertThat(result.scores)
                .usingElementComparator((left, right) -> Math.abs(left - right) < 1e-6 ? 0 : 1)
                .containsExactly(
                        (greenWeight / (1 + longNorm) + teaWeight * 2 / (2 + longNorm)) / (greenWeight + teaWeight),
                        greenWeight / 2.2 / (greenWeight + teaWeight));
        assertThat(searchText("n", "?!").memories).isEmpty();
    }

    @Test
    void identifierRanksFirstWhateverTheVectorRankingIs() {
        for (int i = 0; i < 300; i++) {
            driver.applyOperations(
                    "n", createRemember("m" + i, "Order ORD-" + (48_000 + i) + " was sent", nextVector()));
        }
        for (int i = 0; i < 300; i++) {
            String query = "What happened to order ORD-" + (48_000 + i) + "?";
            assertThat(driver.recall(createSearch("n", query, nextVector())).getIds())
                    .startsWith("m" + i);
        }
    }

    @Test
    void commonWordDoesNotOverruleTheVectorRanking() {
        float[] vector = nextVector();
        driver.applyOperations("n", createRemember("nearest", "Loves sushi", vector));
        for (int i = 0; i < 100; i++) {
            driver.applyOperations("n", createRemember("m" + i, "User fact " + i, nextVector()));
        }

        assertThat(driver.recall(createSearch("n", "user food", vector)).getIds())
                .startsWith("nearest");
    }

    @Test
    void keywordScoresThatDifferOnlyByRoundingShareARank() {
        float[] vector = nextVector();
        // Both keyword scores are 20/81.
        driver.applyOperations(
                "n",
                createRemember("nearest", "cloud lemon violin river salt train violin", vector),
                createRemember("other", "milk milk", nextVector()));

        RecallResult result = driver.recall(createSearch("n", "lemon milk cloud", vector));

        assertThat(result.getIds()).containsExactly("nearest", "other");
        assertThat(result.scores).startsWith(1.0);
    }

    @Test
    void largeNamespaceIsIndexedByAWorkerAndThenSearchedInline() {
        storeNumberedMemories("n", 5_000, 12);
        RecallRequest search = createSearch("n", "17", new float[0]);
        assertThat(driver.isExpensive(search)).isTrue();

        assertThat(driver.recall(search).getIds()).containsExactly("m17");
        for (int i = 0; i < 3; i++) {
            driver.recall(search);
        }

        assertThat(driver.isExpensive(search)).isFalse();
    }

    @Test
    @Timeout(600)
    void indexingContinuesAfterTheSearchHasTimedOut() {
        storeNumberedMemories("other", 1, 1);
        searchText("other", "0");
        storeNumberedMemories("n", 50_000, 1);
        RecallRequest search = createSearch("n", "17", new float[0]);
        long unindexedBytes = getOffHeapBytes();

        assertThatThrownBy(() -> driver.engine.recall(search, createExpiredSink()))
                .hasMessageMatching("this node is building the namespace's keyword index, which is \\d+% complete");
        waitUntil(() -> !driver.engine.getState().getKeywordIndexes().isIndexing());
        long builtBytes = getOffHeapBytes() - unindexedBytes;

        assertThat(driver.recall(search).getIds()).containsExactly("m17");
        assertThat(builtBytes).isGreaterThan((getOffHeapBytes() - unindexedBytes) * 2 / 3);
    }

    @Test
    void concurrentSearchesShareOneBuild() {
        storeNumberedMemories("n", 60_000, 1);

        List<CompletableFuture<List<String>>> results = IntStream.range(0, 4)
                .mapToObj(number -> CompletableFuture.supplyAsync(
                        () -> searchText("n", number + " 59999").getIds(), task -> new Thread(task).start()))
                .toList();

        for (int number = 0; number < results.size(); number++) {
            assertThat(results.get(number).join()).containsExactly("m59999", "m" + number);
        }
    }

    @Test
    void helpersBuildTheSameIndex() {
        storeNumberedMemories("n", 20_000, 4);
        List<CompletableFuture<Void>> helpers = new ArrayList<>();
        RecallResult result = new RecallResult() {
            @Override
            public void offerWork(SharedWork work) {
                AtomicInteger stepCount = new AtomicInteger();
                work.runSteps(() -> stepCount.incrementAndGet() > 1);
                helpers.add(CompletableFuture.runAsync(() -> work.runSteps(() -> false)));
            }
        };

        driver.engine.recall(createSearch("n", "0 5000 10000 15000 19999", new float[0]), result);

        assertThat(helpers).isNotEmpty().allSatisfy(CompletableFuture::join);
        assertThat(result.getIds()).containsExactly("m19999", "m15000", "m10000", "m5000", "m0");
    }

    @Test
    void indexesStayWithinHalfOfMaxMemory() {
        storeNumberedMemories("large", 12_000, 40);
        IntStream.range(0, 10).forEach(number -> storeNumberedMemories("n" + number, 1_000, 40));
        long unindexedBytes = getOffHeapBytes();

        for (String namespace : "n0 n1 n2 n3 n4 n5 n6 n7 n8 n9 n0 large large n1".split(" ", -1)) {
            int last = namespace.equals("large") ? 11_999 : 999;
            assertThat(searchText(namespace, "0 " + last).getIds()).containsExactly("m" + last, "m0");
            // One batch of new records can exceed the limit.
            assertThat(getOffHeapBytes() - unindexedBytes).isBetween(500_000L, MAX_MEMORY_BYTES / 2 + (2 << 20));
        }
    }

    @Test
    void forgettingANamespaceFreesItsIndex() {
        storeNumberedMemories("other", 1, 1);
        storeNumberedMemories("n", 1_000, 40);
        long unindexedBytes = getOffHeapBytes();
        searchText("n", "1");
        assertThat(getOffHeapBytes()).isGreaterThan(unindexedBytes + 500_000);

        driver.applyOperations("n", new Operation.ForgetAll());

        assertThat(getOffHeapBytes()).isLessThan(unindexedBytes + 100_000);
        assertThat(searchText("n", "1").memories).isEmpty();
    }

    @Test
    void indexFollowsMovedRecords() {
        for (int i = 0; i < 15_000; i++) {
            driver.applyOperations("n", createRemember("m" + i, i + " x".repeat(100), null));
        }
        searchText("n", "0");
        for (int i = 1; i < 15_000; i += 2) {
            driver.applyOperations("n", Requests.createForget("m" + i));
        }
        for (int i = 0; i < 1_000; i++) {
            driver.applyOperations("n", createRemember("large" + i, "y".repeat(4_000), null));
        }

        for (int i = 0; i < 15_000; i += 6) {
            assertThat(searchText("n", i + " " + (i + 1)).getIds()).containsExactly("m" + i);
        }
    }

    private static RecallSink createExpiredSink() {
        return new RecallResult() {
            @Override
            public void checkDeadline() {
                throw new RequestException(ErrorCode.OVERLOADED, "timeout");
            }
        };
    }

    private static RecallRequest createSearch(String namespace, String query, float[] vector) {
        return new RecallRequest.Search(toBytes(namespace), toBytes(query), vector, 10, List.of(), null, -1, 0, false);
    }

    private RecallResult searchText(String namespace, String query) {
        return driver.recall(createSearch(namespace, query, new float[0]));
    }

    /** Each text is the memory's number and {@code wordCount} random words. */
    private void storeNumberedMemories(String namespace, int memoryCount, int wordCount) {
        for (int i = 0; i < memoryCount; i++) {
            StringBuilder text = new StringBuilder().append(i);
            for (int word = 0; word < wordCount; word++) {
                random.ints(4, 'a', 'z').forEach(text.append(' ')::appendCodePoint);
            }
            assertThat(driver.applyOperations(namespace, createRemember("m" + i, text.toString(), null)))
                    .isEqualTo(WriteStatus.OK);
        }
    }

    private long getOffHeapBytes() {
        return driver.engine.getStatistics().offHeapBytes();
    }

    private float[] nextVector() {
        float[] vector = new float[DIMENSION];
        for (int i = 0; i < DIMENSION; i++) {
            vector[i] = (float) random.nextGaussian();
        }
        return vector;
    }
}
