# Times stayed behind although three wall clocks were correct

**Found by** `PerturbedScenariosTest`, in 14 of 11,999 seeds. CI runs the first 1,500, which passed until a new scenario changed the
assignment of seeds to scenarios.

**How it showed.** Two machines were frozen and resumed, and the leader then heard only those two and a third. All three wall clocks
were correct, but every new `created_at_ms` was early by the length of the freeze, for as long as the partition lasted.

**Cause.** A regression of [the fix for two wrong wall clocks](minority-wall-clocks.md). The leader's cluster time followed the two
stopped anchors. The third node heard a fourth, kept its anchor, and so reported an offset of 0. Two of five did not move the offset.

**Fix.** If a node's wall clock agrees with the local one, the lead of its anchor over the median time counts as part of its offset.
Counting a lag too failed `leadersMonotonicClockRateDoesNotChangeATtl`: to a fast leader, every fresh report lags. Padding the median of
the anchors with the wall clocks was not tried, because one fast uptime could then end TTLs after a step of the wall clocks.

**Test.** `MinorityClocksTest.threeCorrectWallClocksSetTheOffsetAlthoughTheirAnchorsDisagree`, with a mutation.

**Cost.** None measured.

## A contest without a silent node

Seed 38477 left seven healthy nodes without a leader for good. Three anchors were 8 s behind, one 6 s, one was correct, and two nodes had none. Only three anchors counted as behind, because that was measured against
the median, so the correct time stayed contested. Four counted against its confirmation by the wall clocks. A time is now not contested if all nodes report and a majority has earlier anchors
(`SeedRegressionTest.majorityWithDifferentEarlierTimesEndsTheContest`). We found no such state for five nodes, on paper.
