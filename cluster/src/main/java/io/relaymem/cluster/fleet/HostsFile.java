package io.relaymem.cluster.fleet;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.relaymem.cluster.ClusterException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads a list of hosts: one on each line, with optional blank lines and comments after {@code #}. */
public final class HostsFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private HostsFile() {}

    public static List<String> readHosts(Path file) {
        List<String> lines =
                readText(file).replaceFirst("^" + BYTE_ORDER_MARK, "").lines().toList();
        Map<String, Integer> lineNumbersByHost = new LinkedHashMap<>();
        for (int lineNumber = 1; lineNumber <= lines.size(); lineNumber++) {
            String host =
                    lines.get(lineNumber - 1).replaceFirst("#.*", "").strip().toLowerCase(Locale.ROOT);
            if (host.isEmpty()) {
                continue;
            }
            if (!isValidHost(host)) {
                throw new ClusterException("%s, line %d: expected one host name or IP address without a port, got '%s'"
                        .formatted(file, lineNumber, host));
            }
            Integer previousLineNumber = lineNumbersByHost.put(host, lineNumber);
            if (previousLineNumber != null) {
                throw new ClusterException(
                        "%s, line %d: %s is already on line %d".formatted(file, lineNumber, host, previousLineNumber));
            }
        }
        return List.copyOf(lineNumbersByHost.keySet());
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
}
