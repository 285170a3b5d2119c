package io.relaymem.api.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the scanner's values with the JDK's, and its grammar with the general parser's. */
class VectorScannerTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void roundsLikeTheJdkAtAndBetweenFloats() {
        for (int count = 0; count < 100_000; count++) {
            float value = (float) Math.scalb(random.nextDouble(-1, 1), random.nextInt(-40, 20));
            BigDecimal midpoint = new BigDecimal(((double) value + Math.nextUp(value)) / 2);

            assertScanned(Float.toString(value));
            assertScanned(Double.toString(value));
            assertScanned(midpoint.round(new MathContext(random.nextInt(8, 19))).toString());
        }
        assertScanned("-0");
        assertScanned("1e-45");
    }

    private static void assertScanned(String number) {
        char[] text = (number + "]").toCharArray();
        float[] components = new float[1];

        assertThat(new VectorScanner(text, 0, text.length).scanComponents(components))
                .as(number)
                .isEqualTo(number.length());
        assertThat(components).as(number).isEqualTo(new float[] {Float.parseFloat(number)});
    }

    @Test
    void acceptsOnlyWhatTheGeneralParserAccepts() {
        String[] fragments = {"-", "+", "0", "7", "123456789", "0000000000", ".", ".5", "e", "E-", "e-3", ",", " ", "]"
        };
        for (int count = 0; count < 30_000; count++) {
            StringBuilder rest = new StringBuilder("1,");
            random.ints(random.nextInt(6), 0, fragments.length).forEach(index -> rest.append(fragments[index]));
            rest.append(count % 10 == 0 ? "" : "],\"k\":3}");
            String start = (count % 3 == 0 ? Character.toString(0xFEFF) : "") + "{\"namespace\":\"é\",\"vector\": [";

            // The scanner declines a tab.
            assertThat(describeOutcome(start + rest))
                    .as(rest.toString())
                    .isEqualTo(describeOutcome(start + "\t" + rest));
        }
    }

    private static String describeOutcome(String json) {
        try {
            var search =
                    (RecallRequest.Search) JsonRequestParser.parseRequest(RequestKind.SEARCH, json.getBytes(UTF_8), 2);
            return Arrays.toString(search.vector()) + search.k();
        } catch (RequestException e) {
            return e.getCode().name();
        }
    }
}
