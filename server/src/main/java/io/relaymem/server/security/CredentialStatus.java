package io.relaymem.server.security;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's certificates and cluster secret.
 *
 * @param certificateExpiry when the certificate in use or one of its issuers expires, or null without TLS
 * @param filesInvalid whether the node keeps earlier credentials, because it cannot load the present files
 */
public record CredentialStatus(@Nullable Instant certificateExpiry, boolean filesInvalid) {}
