package io.relaymem.bench.delay;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;

/**
 * The loopback addresses of a network with zones: 127.0.ZONE.HOST, with zones counted from 1. An address of an unknown zone,
 * such as 127.0.0.1, is in the first zone and is neither a node nor a client.
 */
public final class ZoneAddresses {
    public static final int MAX_ZONE_COUNT = 7;

    static final int LINK_COUNT = 1 << 16;

    private static final int LOOPBACK_PREFIX = 127 << 24;
    private static final int CLIENT_HOST = 100;
    private static final int METER_HOST = 254;

    private ZoneAddresses() {}

    public static InetAddress getNodeAddress(int zoneIndex, int nodeId) {
        return InetAddresses.fromInteger(LOOPBACK_PREFIX | (zoneIndex + 1) << Byte.SIZE | nodeId);
    }

    /** Returns the source address of all clients of a zone. */
    public static InetAddress getClientAddress(int zoneIndex) {
        return getNodeAddress(zoneIndex, CLIENT_HOST);
    }

    /** Returns an address whose packets are delayed, but cost nothing and are not counted. */
    public static InetAddress getMeterAddress(int zoneIndex) {
        return getNodeAddress(zoneIndex, METER_HOST);
    }

    public static boolean areInOneZone(InetAddress first, InetAddress second) {
        // The third byte is the zone.
        return first.getAddress()[2] == second.getAddress()[2];
    }

    static int getZoneIndex(int address, int zoneCount) {
        int zone = getLinkIndex(address) >> Byte.SIZE;
        return zone >= 1 && zone <= zoneCount ? zone - 1 : 0;
    }

    static int getLinkIndex(int address) {
        return address & (LINK_COUNT - 1);
    }

    static boolean isNode(int address) {
        return getLinkIndex(address) >> Byte.SIZE != 0 && (address & 0xFF) < CLIENT_HOST;
    }

    static boolean isClient(int address) {
        return (address & 0xFF) == CLIENT_HOST;
    }

    static boolean isMeter(int address) {
        return (address & 0xFF) == METER_HOST;
    }
}
