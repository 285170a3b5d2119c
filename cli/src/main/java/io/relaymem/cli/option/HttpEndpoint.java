package io.relaymem.cli.option;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.option.CredentialOptions;
import io.relaymem.api.Credentials;

/**
 * The HTTP address of a node, as {@code --endpoint} gives it.
 *
 * @param https whether the address was written with the scheme {@code https}
 */
public record HttpEndpoint(String host, int port, boolean https) {
    public AdminClient createAdmin(CredentialOptions options) {
        Credentials credentials = options.readCredentials();
        checkCredentials(credentials);
        return new AdminClient(host, port, credentials);
    }

    /** Without this check, the token would be sent unencrypted to an address that promises TLS. */
    public void checkCredentials(Credentials credentials) {
        if (https && credentials.tlsContext() == null) {
            throw new ClusterException("an https endpoint needs --ca-file or RELAYMEM_CA_FILE");
        }
    }
}
