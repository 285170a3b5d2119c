package io.relaymem.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HexDigitsTest {
    @ParameterizedTest
    @ValueSource(strings = {"000000", "ffffff", "9a0f5c"})
    void sixDigitsAcceptExactlyTheLowerCaseDigitsAtEveryPosition(String digits) {
        for (int position = 0; position < 6; position++) {
            for (int value = 0; value < 256; value++) {
                byte[] bytes = ("m" + digits).getBytes(US_ASCII);
                bytes[1 + position] = (byte) value;
                String text = new String(bytes, 1, 6, US_ASCII);

                assertThat(HexDigits.parseSixDigits(bytes, 1))
                        .as(text)
                        .isEqualTo(text.matches("[0-9a-f]{6}") ? Integer.parseInt(text, 16) : HexDigits.INVALID);
            }
        }
    }
}
