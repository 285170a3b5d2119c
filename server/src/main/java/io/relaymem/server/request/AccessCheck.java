package io.relaymem.server.request;

import io.relaymem.api.RequestException;

/** The present permissions of the token with which a request was sent. */
public interface AccessCheck {
    AccessCheck UNRESTRICTED = (_, _) -> {};

    /** Throws {@link RequestException} unless the token now permits that access to {@code namespace}. */
    void checkAccess(byte[] namespace, boolean write);
}
