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
    @JsonSubTypes.Type(value = ActionResult.FleetStart.class, name = "fleet"),
    @JsonSubTypes.Type(value = ActionResult.FleetChange.class, name = "fleet-change"),
    @JsonSubTypes.Type(value = DigestSample.class, name = "digests"),
    @JsonSubTypes.Type(value = ActionResult.Transfer.class, name = "transfer"),
    @JsonSubTypes.Type(value = ActionResult.Stop.class, name = "stop"),
    @JsonSubTypes.Type(value = ActionResult.ReplacedMachineStart.class, name = "replaced"),
    @JsonSubTypes.Type(value = ActionResult.Compaction.class, name = "compaction"),
    @JsonSubTypes.Type(value = ActionResult.Backup.class, name = "backup"),
    @JsonSubTypes.Type(value = ActionResult.RestoredRecall.class, name = "restored"),
    @JsonSubTypes.Type(value = ActionResult.ClientPartition.class, name = "client-partition"),
    @JsonSubTypes.Type(value = ActionResult.BackgroundLoad.class, name = "background")
})
public sealed interface HistoryRecord
        permits Attempt, WriteIntent, ViewSample, Event, RecorderStall, DigestSample, ActionResult {}
