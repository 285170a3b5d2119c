package io.relaymem.consensus.view;

import io.relaymem.consensus.message.MessageCodec;

/**
 * What a node tells its peers about cluster versions.
 *
 * @param maxVersion the highest cluster version that its build supports
 * @param diskVersion the mark in its hard state. Only a build that supports it opens the disk or exchanges messages with the node.
 * @param durableDiskVersion the mark that a crash cannot remove
 */
public record NodeVersions(int maxVersion, int diskVersion, int durableDiskVersion) {
    /** The cluster version of release 1da26b19. */
    public static final int FIRST_VERSION = 1;

    /** The cluster version of a new cluster, and the highest that this build supports. */
    public static final int NEWEST_VERSION = 2;

    /** The versions of a node of release 1da26b19, which sends none. */
    public static final NodeVersions FIRST = new NodeVersions(FIRST_VERSION, FIRST_VERSION, FIRST_VERSION);

    public int getMessageFormatVersion() {
        return MessageCodec.getFormatVersion(diskVersion);
    }
}
