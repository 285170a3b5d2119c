package io.relaymem.server.reply;

/** The engine's scores are multiples of 1e-7 from -1 to 1, so fixed point is exact and needs no string. */
public final class Scores {
    private static final int DECIMAL_COUNT = 7;
    private static final long SCALE = 10_000_000;

    private Scores() {}

    /** Returns the number of bytes that {@link #writeScore} writes. */
    public static int countBytes(double score) {
        return DECIMAL_COUNT + (score < 0 ? 3 : 2);
    }

    public static void writeScore(ReplyBuffer buffer, double score) {
        if (score < 0) {
            buffer.write('-');
        }
        long scaled = Math.round(Math.abs(score) * SCALE);
        buffer.writeDecimal(scaled / SCALE, 1);
        buffer.write('.');
        buffer.writeDecimal(scaled % SCALE, DECIMAL_COUNT);
    }
}
