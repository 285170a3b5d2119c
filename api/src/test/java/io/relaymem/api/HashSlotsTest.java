package io.relaymem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares slots with the values that Redis Cluster specifies. */
class HashSlotsTest {
    @ParameterizedTest
    @CsvSource({"123456789,12739", "foo,12182", "bar,5061", "a{foo}b,12182", "x{bar}{foo},5061"})
    void computesTheRedisSlot(String namespace, int expectedSlot) {
        assertThat(HashSlots.computeSlot(namespace.getBytes(UTF_8))).isEqualTo(expectedSlot);
    }

    /** The slots are from Python's {@code binascii.crc_hqx}. */
    @ParameterizedTest
    @CsvSource({"abcd,10294", "benutzer/jürgen/größe,5252", "用户/一二三四五,14298", "xxxxxxx,2249"})
    void computesTheSlotOfAnyLengthAndBytes(String namespace, int expectedSlot) {
        assertThat(HashSlots.computeSlot(namespace.getBytes(UTF_8))).isEqualTo(expectedSlot);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}{bar}", "{bar", "bar}"})
    void ignoresAnEmptyOrUnclosedHashTag(String namespace) {
        assertThat(HashSlots.computeSlot(namespace.getBytes(UTF_8))).isNotIn(0, 5061);
    }
}
