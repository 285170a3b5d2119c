package io.relaymem.client.core;

/** Selects the competing designs that are being measured. */
public final class Variants {
    static final boolean FILL = !Boolean.getBoolean("relaymem.client.rotate");
    static final boolean PRELOAD = !Boolean.getBoolean("relaymem.client.noPreload");
    public static final boolean COALESCE = !Boolean.getBoolean("relaymem.client.noCoalesce");

    private Variants() {}
}
