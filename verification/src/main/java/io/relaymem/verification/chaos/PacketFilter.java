package io.relaymem.verification.chaos;

import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.support.Programs;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.stream.Collectors;

/** Drops loopback packets with nftables, in a network namespace of its own. TCP notices that as it does a real loss. */
public final class PacketFilter {
    private static final String CHAIN = "ip relaymem input";

    /** Configures the new network namespace of this process, and refuses any network that is in use. */
    public PacketFilter() {
        try {
            if (NetworkInterface.getByName("lo") != null) {
                throw new ClusterException("the packet filter must run in a new network namespace");
            }
        } catch (SocketException e) {
            throw ClusterException.fromIoFailure("list the network interfaces", e);
        }
        Programs.runProgram(List.of("ip", "link", "set", "lo", "up"));
        runScript("add table ip relaymem; add chain " + CHAIN + " { type filter hook input priority 0; }");
    }

    /** Drops the packets that match any of the nftables {@code expressions}, until {@link #heal}. */
    public void dropPackets(List<String> expressions) {
        runScript(expressions.stream()
                .map(expression -> "add rule %s %s drop".formatted(CHAIN, expression))
                .collect(Collectors.joining("; ")));
    }

    public void heal() {
        runScript("flush chain " + CHAIN);
    }

    private static void runScript(String script) {
        Programs.runProgram(List.of("nft", script));
    }
}
