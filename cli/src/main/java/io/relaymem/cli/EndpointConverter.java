package io.relaymem.cli;

import io.relaymem.cluster.AdminClient;
import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the HTTP address of a node: {@code HOST:PORT}, with or without {@code http://}. */
final class EndpointConverter implements ITypeConverter<AdminClient> {
    private static final String SCHEME_PREFIX = "http://";
    private static final int MAX_PORT = 65_535;

    @Override
    public AdminClient convert(String value) {
        try {
            URI uri = new URI(value.startsWith(SCHEME_PREFIX) ? value : SCHEME_PREFIX + value);
            if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > MAX_PORT) {
                throw createException(value);
            }
            return new AdminClient(uri.getHost(), uri.getPort());
        } catch (URISyntaxException e) {
            throw createException(value);
        }
    }

    private static TypeConversionException createException(String value) {
        return new TypeConversionException("expected a node's HTTP address as HOST:PORT, got '" + value + "'");
    }
}
