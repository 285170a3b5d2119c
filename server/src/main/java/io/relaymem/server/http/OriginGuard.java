package io.relaymem.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.config.HostNames;
import io.relaymem.config.NodeConfig;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps web pages of other origins out. A browser on this machine can reach loopback, but it always names the page's
 * origin in a POST, and a page that rebinds its DNS name to loopback still sends that name as the host.
 */
final class OriginGuard {
    private final Set<String> hostNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    OriginGuard(NodeConfig config) {
        hostNames.add("localhost");
        hostNames.add(HostNames.removeFinalDot(config.getNode(config.nodeId()).host()));
        config.security().httpHosts().stream().map(HostNames::removeFinalDot).forEach(hostNames::add);
    }

    /** Throws {@link RequestException} unless the Host header is an IP address or a name of this node. */
    void checkHost(HttpHeaders headers) {
        if (!hasKnownHost(headers)) {
            throw new RequestException(
                    ErrorCode.FORBIDDEN,
                    "the Host header must be an IP address, localhost, this node's host or one of security.http_hosts, got "
                            + RequestErrors.quoteValue(parseHost(headers)));
        }
    }

    boolean hasKnownHost(HttpHeaders headers) {
        String host = parseHost(headers);
        return hostNames.contains(HostNames.removeFinalDot(host))
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
    }

    /** Throws {@link RequestException} if the Host header is repeated, because a proxy may have used another value. */
    static void checkSingleHost(HttpHeaders headers) {
        if (headers.getAll(HttpHeaderNames.HOST).size() > 1) {
            throw RequestErrors.createInvalid("the Host header must not be repeated");
        }
    }

    /** Throws {@link RequestException} if a page of another origin caused the request. */
    static void checkOrigin(HttpHeaders headers) {
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String site = headers.get("sec-fetch-site", "none");
        boolean isSameOrigin = (origin == null || isOriginOf(origin, headers.get(HttpHeaderNames.HOST, "")))
                && (site.equals("none") || site.equals("same-origin"));
        if (!isSameOrigin) {
            throw new RequestException(ErrorCode.FORBIDDEN, "the Origin or Sec-Fetch-Site header names another origin");
        }
    }

    private static String parseHost(HttpHeaders headers) {
        String authority = headers.get(HttpHeaderNames.HOST, "localhost");
        int portIndex = authority.lastIndexOf(':');
        return portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
    }

    /** Either scheme matches, because a proxy may terminate TLS. Browsers report a mismatch in Sec-Fetch-Site. */
    private static boolean isOriginOf(String origin, String authority) {
        return origin.equalsIgnoreCase("http://" + authority) || origin.equalsIgnoreCase("https://" + authority);
    }
}
