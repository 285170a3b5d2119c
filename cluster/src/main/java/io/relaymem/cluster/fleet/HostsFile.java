package io.relaymem.cluster.fleet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.relaymem.admin.ClusterException;
import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import io.relaymem.server.zone.Zones;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a list of hosts: one on each line, optionally followed by its zone, with optional blank lines and comments after {@code #}. */
public final class HostsFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Splitter COLUMN_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    private HostsFile() {}

    /** One line. Either all hosts of a file have a {@code zone}, or none has. */
    public record Host(String name, @Nullable String zone) {}

    public static List<Host> readHosts(Path file) {
        List<String> lines =
                readText(file).replaceFirst("^" + BYTE_ORDER_MARK, "").lines().toList();
        Map<String, Integer> lineNumbersByName = new HashMap<>();
        List<Host> hosts = new ArrayList<>();
        for (int lineNumber = 1; lineNumber <= lines.size(); lineNumber++) {
            List<String> columns =
                    COLUMN_SPLITTER.splitToList(lines.get(lineNumber - 1).replaceFirst("#.*", ""));
            if (columns.isEmpty()) {
                continue;
            }
            try {
                Host host = parseHost(columns);
                Integer previousLineNumber = lineNumbersByName.put(host.name(), lineNumber);
                if (previousLineNumber != null) {
                    throw new ConfigException(host.name() + " is already on line " + previousLineNumber);
                }
                requireConsistentZone(host, hosts);
                hosts.add(host);
            } catch (ConfigException e) {
                throw new ClusterException("%s, line %d: %s".formatted(file, lineNumber, e.getMessage()), e);
            }
        }
        return hosts;
    }

    static Host parseHost(List<String> columns) {
        String name = columns.getFirst().toLowerCase(Locale.ROOT);
        // A second IP address is a second host, although it would be a valid name of a zone.
        if (columns.size() > 2 || (columns.size() == 2 && InetAddresses.isInetAddress(columns.getLast()))) {
            throw new ConfigException(
                    "expected one host and at most a zone, got '%s'".formatted(String.join(" ", columns)));
        }
        if (!isValidHost(name)) {
            throw new ConfigException("expected one host name or IP address without a port, got '%s'".formatted(name));
        }
        if (columns.size() == 1) {
            return new Host(name, null);
        }
        Zones.requireName(columns.getLast());
        return new Host(name, columns.getLast());
    }

    private static void requireConsistentZone(Host host, List<Host> earlierHosts) {
        String zone = host.zone();
        for (Host earlier : earlierHosts) {
            if ((earlier.zone() == null) != (zone == null)) {
                throw new ConfigException("expected one host and %s zone, because either all hosts have one or none"
                        .formatted(zone == null ? "its" : "no"));
            }
            if (zone != null && zone.equalsIgnoreCase(earlier.zone()) && !zone.equals(earlier.zone())) {
                throw new ConfigException(
                        "the zones '%s' and '%s' differ only in case".formatted(earlier.zone(), zone));
            }
        }
    }

    private static boolean isValidHost(String host) {
        return InetAddresses.isInetAddress(host)
                ? !InetAddresses.forString(host).isAnyLocalAddress()
                : InternetDomainName.isValid(host);
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new ClusterException(file + " is not UTF-8 text", e);
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("read " + file, e);
        }
    }

    /** Returns the zone of each node of {@code cluster}, or throws if {@code hosts} lacks one. */
    public static Map<Integer, String> findZones(List<Host> hosts, FleetCluster cluster) {
        return cluster.listMembers().stream()
                .collect(Collectors.toMap(
                        FleetNode::id,
                        node -> hosts.stream()
                                .filter(host -> host.name().equalsIgnoreCase(node.host()))
                                .findFirst()
                                .map(Host::zone)
                                .orElseThrow(() ->
                                        new ClusterException("the hosts file has no zone for %s, node %d of cluster %s"
                                                .formatted(node.host(), node.id(), cluster.name())))));
    }
}
