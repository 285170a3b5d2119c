package io.relaymem.cli.clients;

import io.relaymem.api.Credentials;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.Addresses;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** What a client is given when it starts: the address of one node that is running at that time, and its credentials. */
record Endpoint(Supplier<InetSocketAddress> addressSupplier, Optional<Security> security) {
    /** The settings for a cluster with tokens and TLS. */
    record Security(String token, Path caFile) {
        Credentials readCredentials() {
            return Credentials.NONE.withToken(token).withCaFile(caFile);
        }
    }

    InetSocketAddress getAddress() {
        return addressSupplier.get();
    }

    RelaymemClient connectJavaClient() {
        Credentials credentials = security.map(Security::readCredentials).orElse(Credentials.NONE);
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(credentials), Addresses.formatAddress(getAddress()));
    }
}
