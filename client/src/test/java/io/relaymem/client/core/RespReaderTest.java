package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.client.core.RespReader.IncompleteInputException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader uses whole words where enough input follows, so each value is read with every length of padding. */
class RespReaderTest {
    private static RespReader createReader(String value, int paddingLength) {
        byte[] input = (value + "9".repeat(32)).getBytes(US_ASCII);
        return new RespReader(input, value.length() + paddingLength);
    }

    @Test
    void readsIntegersOfEveryLength() throws IncompleteInputException {
        for (long magnitude :
                LongStream.iterate(Long.MAX_VALUE, value -> value / 7).limit(24).toArray()) {
            for (long expected : new long[] {magnitude, -magnitude}) {
                for (int paddingLength = 0; paddingLength < 20; paddingLength++) {
                    String line = ":" + expected + "\r\n";
                    RespReader reader = createReader(line, paddingLength);

                    assertThat(reader.readInteger()).isEqualTo(expected);
                    assertThat(reader.getPosition()).isEqualTo(line.length());
                }
            }
        }
    }

    @Test
    void readsBulkStringsOfEveryLength() throws IncompleteInputException {
        for (int expected = -1; expected < 1_100; expected++) {
            for (int paddingLength = 0; paddingLength < 8; paddingLength++) {
                String bulk = "$" + expected + "\r\n" + (expected < 0 ? "" : "1".repeat(expected) + "\r\n");
                RespReader reader = createReader(bulk, paddingLength);

                assertThat(reader.readBulk()).isEqualTo(expected);
                assertThat(reader.getPosition()).isEqualTo(bulk.length());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"$-1\r\n", "$2\r\nab\r\n", "$12\r\nabcdefghijkl\r\n"})
    void everyPrefixOfAValueIsIncomplete(String bulk) {
        for (int missingCount = 1; missingCount <= bulk.length(); missingCount++) {
            assertThatThrownBy(createReader(bulk, -missingCount)::readBulk)
                    .isInstanceOf(IncompleteInputException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1234567", "-0.9999999", "1.0000000", "0.0000001", "0.7000003", "12.345678", "0.5"})
    void aScoreEqualsItsDecimalNumber(String score) {
        RecallReply reply = new RecallReply();
        reply.addMemory(score.getBytes(US_ASCII), 1, new byte[0], List.of(), Double.NaN);
        reply.setField(RecallReply.Field.SCORE, 0, score.length());

        assertThat(reply.getScore(0)).isEqualTo(Double.parseDouble(score));
    }
}
