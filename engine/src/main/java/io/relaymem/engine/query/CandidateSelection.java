package io.relaymem.engine.query;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The candidates of one step of a search, whose scores are bounded or estimated. */
interface CandidateSelection {
    /** See {@link CandidateSelector#selectRecords}. */
    float selectRecords(float cutoff, int targetCount, LongArrayList selected);
}
