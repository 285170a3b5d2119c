package io.relaymem.server.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Mutates strings in which each character stands for one byte. {@code -Dfuzz.seed} and {@code -Dfuzz.rounds} select another or a longer run.
 */
public final class Fuzzer {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    public static final int ROUND_COUNT = Integer.getInteger("fuzz.rounds", 2_000);

    /** Each round of the tests of framing needs a new connection. */
    private static final int CONNECTION_COUNT = ROUND_COUNT / 10;

    private static final List<String> FRAGMENTS = List.of(
            "",
            " ",
            "\r\n",
            "\0",
            "\377",
            "\355\240\200",
            "\"",
            "\\",
            "\\ud800",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "%",
            "/",
            "~",
            "*",
            "$",
            "-",
            "0",
            "9",
            ".",
            "e999999999999",
            "2147483648",
            "99999999999999999999",
            "null",
            "true");

    private final SplittableRandom random = new SplittableRandom(SEED);

    /** Returns a sample with double quotes for single ones, and a new request id for {@code #}. */
    public String selectSample(List<String> samples) {
        String sample =
                samples.get(random.nextInt(samples.size())).replace('\'', '"').replace("#", "r" + random.nextInt());
        return new String(sample.getBytes(UTF_8), ISO_8859_1);
    }

    /** Replaces one or two short ranges by a fragment that parsers treat specially, or by another part of the text. */
    public String mutateText(String text) {
        StringBuilder mutated = new StringBuilder(text);
        for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
            int sourceIndex = random.nextInt(text.length());
            String replacement = random.nextInt(4) == 0
                    ? text.substring(sourceIndex, random.nextInt(sourceIndex, text.length()))
                    : FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
            int index = random.nextInt(mutated.length());
            mutated.replace(index, index + random.nextInt(4), replacement);
        }
        return mutated.toString();
    }

    /** Returns what the node sent before it closed each connection. */
    public List<String> sendMutatedStreams(int port, String stream) throws IOException {
        List<String> replies = new ArrayList<>();
        while (replies.size() < CONNECTION_COUNT) {
            try (SocketClient client = new SocketClient(port)) {
                client.sendBytes(mutateText(stream).getBytes(ISO_8859_1));
                client.shutDownOutput();
                replies.add(new String(client.readRemainingBytes(), ISO_8859_1));
            }
        }
        return replies;
    }
}
