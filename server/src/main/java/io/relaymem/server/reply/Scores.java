package io.relaymem.server.reply;

/** The engine's scores are multiples of 1e-7 from -1 to 1, so fixed point is exact and needs no string. */
public final class Scores {
    private static final int DECIMAL_COUNT = 7;
    private static final long SCALE = 10_000_000;

    private Scores() {}

    /** Returns the magnitude of {@code score} in units of 1e-7. */
    public static int scaleMagnitude(double score) {
        return (int) (Math.abs(score) * SCALE + 0.5);
    }

    public static void writeScore(ReplyBuffer buffer, double score) {
        if (score < 0) {
            buffer.write('-');
        }
        long scaled = scaleMagnitude(score);
        buffer.writeDecimal(scaled / SCALE, 1);
        buffer.write('.');
        buffer.writeDecimal(scaled % SCALE, DECIMAL_COUNT);
    }
}
