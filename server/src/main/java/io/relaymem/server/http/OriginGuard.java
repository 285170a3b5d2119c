package io.relaymem.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;

/**
 * Keeps web pages of other origins out. A browser on this machine can reach loopback, but it always names the page's
 * origin in a POST, and a page that rebinds its DNS name to loopback still sends that name as the host.
 */
final class OriginGuard {
    private OriginGuard() {}

    /** Throws {@link RequestException} unless the Host header is an IP address, localhost or {@code nodeHost}. */
    static void checkHost(HttpHeaders headers, String nodeHost) {
        String authority = headers.get(HttpHeaderNames.HOST, nodeHost);
        int portIndex = authority.lastIndexOf(':');
        String host = portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
        boolean isAllowed = host.equalsIgnoreCase(nodeHost)
                || host.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(host)
                || NetUtil.isValidIpV6Address(host);
        if (!isAllowed) {
            throw new RequestException(
                    ErrorCode.FORBIDDEN,
                    "the Host header must be an IP address, localhost or this node's host, got "
                            + RequestErrors.quoteValue(host));
        }
    }

    /** Throws {@link RequestException} if a page of another origin caused the request. */
    static void checkOrigin(HttpHeaders headers) {
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String site = headers.get("sec-fetch-site", "none");
        boolean isSameOrigin =
                (origin == null || origin.equalsIgnoreCase("http://" + headers.get(HttpHeaderNames.HOST)))
                        && (site.equals("none") || site.equals("same-origin"));
        if (!isSameOrigin) {
            throw new RequestException(ErrorCode.FORBIDDEN, "the Origin or Sec-Fetch-Site header names another origin");
        }
    }
}
