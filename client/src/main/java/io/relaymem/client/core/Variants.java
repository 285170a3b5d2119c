package io.relaymem.client.core;

/** Selects competing designs by system properties. A list of values changes each second. */
public final class Variants {
    public static volatile long startNanos = System.nanoTime();
    static final long[] PROBES = parse("probes", "1");

    private static long[] parse(String name, String fallback) {
        return java.util.Arrays.stream(System.getProperty("v." + name, fallback).split(","))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    public static long get(long[] values, long nowNanos) {
        return values.length == 1
                ? values[0]
                : values[Math.floorMod((nowNanos - startNanos) / 1_000_000_000L, values.length)];
    }
}
