package io.relaymem.cli.option;

import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the HTTP address of a node: {@code HOST:PORT}, with or without a scheme. The credentials select TLS. */
public final class EndpointConverter implements ITypeConverter<HttpEndpoint> {

    private static final int MAX_PORT = 65_535;

    @Override
    public HttpEndpoint convert(String value) {
        try {
            URI uri = new URI("http://" + value.replaceFirst("^https?://", ""));
            if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > MAX_PORT) {
                throw createException(value);
            }
            return new HttpEndpoint(uri.getHost(), uri.getPort(), value.startsWith("https:"));
        } catch (URISyntaxException e) {
            throw createException(value);
        }
    }

    private static TypeConversionException createException(String value) {
        return new TypeConversionException("expected a node's HTTP address as HOST:PORT, got '" + value + "'");
    }
}
