package io.relaymem.verification.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * The {@code filter} of a list, search or count. A mask, seed or time of 0 means that the condition is not sent.
 *
 * @param metadataSeed selects the number with which {@code metadataOperator} compares the metadata's only value
 * @param updatedSinceMs the lowest {@code updated_at_ms} that matches
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Filter(
        int allTagMask,
        int anyTagMask,
        int noneTagMask,
        Operator metadataOperator,
        int metadataSeed,
        long updatedSinceMs) {
    /** A comparison of a stored value with the filter's. */
    public enum Operator {
        EQ,
        GT,
        GTE,
        LT,
        LTE;

        public boolean isSatisfied(int storedValue, int filterValue) {
            return switch (this) {
                case EQ -> storedValue == filterValue;
                case GT -> storedValue > filterValue;
                case GTE -> storedValue >= filterValue;
                case LT -> storedValue < filterValue;
                case LTE -> storedValue <= filterValue;
            };
        }
    }
}
