package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of a history file. All times are microseconds of {@link HistoryClock}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Attempt.class, name = "attempt"),
    @JsonSubTypes.Type(value = WriteIntent.class, name = "intent"),
    @JsonSubTypes.Type(value = ViewSample.class, name = "view"),
    @JsonSubTypes.Type(value = Event.class, name = "event"),
    @JsonSubTypes.Type(value = RecorderStall.class, name = "stall"),
    @JsonSubTypes.Type(value = DigestSample.class, name = "digests")
})
public sealed interface HistoryRecord permits Attempt, WriteIntent, ViewSample, Event, RecorderStall, DigestSample {}
