package io.relaymem.server.request;

import io.relaymem.api.Request;

/** Implemented by each submission that a {@link ReplicaPort} receives, so that an observer can tell its request. */
public interface ClientSubmission {
    Request getRequest();
}
