package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A request, independent of the protocol. Field values are seeds that {@link Contents} expands. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = WriteCall.class, name = "write"),
    @JsonSubTypes.Type(value = RecallCall.class, name = "recall")
})
public sealed interface Call permits WriteCall, RecallCall {
    String namespace();
}
