package io.relaymem.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.relaymem.api.RequestException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that the commands found in a stream do not depend on how it is split into reads. */
class RespDecoderTest {
    private static final byte[] STREAM =
            "*2\r\n$4\r\nECHO\r\n$12\r\nhello\r\nworld\r\nECHO \"a\\x41 b\" 'c\"'\n*1\r\n$0\r\n\r\n"
                    .getBytes(StandardCharsets.UTF_8);

    @Test
    void decodesAStreamByteByByte() {
        assertThat(decodeStream(STREAM, 1)).containsExactly("[ECHO, hello\r\nworld]", "[ECHO, aA b, c\"]", "[]");
    }

    @Test
    void unquotesInlineArgumentsLikeRedis() {
        assertThat(decodeLine("\"a\\bc\" \"a\\ac\" \"\\xzz\\q\"")).isEqualTo("[a\bc, a\007c, xzzq]");
        assertThat(decodeLine("'it\\'s' 'a\\n' ab\"c d\" ''")).isEqualTo("[it's, a\\n, abc d, ]");
        assertThat(decodeLine("\f\013a\fb 'c'\fd")).isEqualTo("[a\fb, c, d]");
    }

    @Test
    void refusesUnbalancedQuotesLikeRedis() {
        assertThat(List.of("\"a\"b", "'a''b'", "it's", "'a\\'", "\"a\\", "\"\\x4"))
                .allSatisfy(line -> assertThat(decodeLine(line)).contains("unbalanced quotes"));
    }

    @Test
    void limitsTheArgumentsOfAnInlineCommand() {
        assertThat(decodeLine("a ".repeat(RespDecoder.MAX_ARGUMENT_COUNT + 1))).isEqualTo("TOO_LARGE");
    }

    @Test
    void resumesAfterACommandWithTooManyArguments() {
        String stream = "*9000\r\n" + "$2\r\nab\r\n".repeat(9_000) + "PING\r\n";
        assertThat(decodeStream(stream.getBytes(StandardCharsets.UTF_8), 3)).containsExactly("TOO_LARGE", "[PING]");
    }

    @Test
    void decodesMutatedStreamsEquallyForEveryReadSize() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] stream = STREAM.clone();
            stream[random.nextInt(stream.length)] = STREAM[random.nextInt(stream.length)];
            stream[random.nextInt(stream.length)] ^= (byte) (random.nextBoolean() ? 0 : random.nextInt(256));
            assertThat(decodeStream(stream, random.nextInt(1, 8))).isEqualTo(decodeStream(stream, stream.length));
        }
    }

    private static String decodeLine(String line) {
        byte[] stream = (line + "\n").getBytes(StandardCharsets.UTF_8);
        return String.join("|", decodeStream(stream, stream.length));
    }

    private static List<String> decodeStream(byte[] stream, int readSize) {
        RespDecoder decoder = new RespDecoder();
        RespArguments arguments = decoder.getArguments();
        ByteBuf input = Unpooled.buffer();
        List<String> results = new ArrayList<>();
        try {
            while (true) {
                RespDecoder.Result result = decoder.decodeCommand(input);
                int offset = input.writerIndex();
                if (result == RespDecoder.Result.COMMAND) {
                    results.add(IntStream.range(0, arguments.getCount())
                            .mapToObj(arguments::getText)
                            .toList()
                            .toString());
                } else if (result == RespDecoder.Result.TOO_LARGE) {
                    results.add(result.name());
                } else if (offset < stream.length) {
                    input.writeBytes(stream, offset, Math.min(readSize, stream.length - offset));
                } else {
                    return results;
                }
            }
        } catch (RequestException e) {
            results.add(e.getMessage());
            return results;
        }
    }
}
