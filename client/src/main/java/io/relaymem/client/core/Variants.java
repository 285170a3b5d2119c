package io.relaymem.client.core;

/** Selects the competing designs that are being measured. */
public final class Variants {
    static final boolean FILL = !Boolean.getBoolean("relaymem.client.rotate");
    static final boolean PRELOAD = !Boolean.getBoolean("relaymem.client.noPreload");
    static final boolean OLD_REPEAT = Boolean.getBoolean("relaymem.client.oldRepeat");
    static final boolean SUSPEND = Boolean.getBoolean("relaymem.client.suspend");
    static final int HOT_PERCENT = Integer.getInteger("relaymem.client.hotPercent", 0);
    static final boolean LEADER_NAMES = Boolean.getBoolean("relaymem.client.leaderNames");
    public static final boolean COALESCE = !Boolean.getBoolean("relaymem.client.noCoalesce");

    private Variants() {}
}
