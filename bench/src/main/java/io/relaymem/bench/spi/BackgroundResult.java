package io.relaymem.bench.spi;

/** The outcome of an action that ran beside the load. A failure fails the run, but its answers are still checked. */
public record BackgroundResult(String description, boolean succeeded) {}
