package io.relaymem.config;

/** Host names in certificates and HTTP headers. */
public final class HostNames {
    private HostNames() {}

    /** The final dot of an absolute DNS name is not allowed in a certificate or a TLS server name. */
    public static String removeFinalDot(String host) {
        return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
    }
}
