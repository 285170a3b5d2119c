# The fleet in three zones, on separate machines

## Questions that one machine cannot answer

On 400 machines, the default client of 1da26b19 had a recall p50 of 69 ms, and 12 ms without probes ([table](time-in-1da26b19.md#the-fleet)). One machine with a delay line had predicted the opposite,
because a packet cost it almost nothing. The client now knows its zone and chooses its path by measurement, but that too was only tried on a delay line.

1. Side by side on real machines, is the new client at least as fast as the old one without probes, and with how many packets?
2. Do the handoff, paused and killed leaders and the loss of a zone still fail no request, now that leaders resign by themselves on machines with much steal time?
3. Do `fleet status` and `fleet migrate` still call healthy nodes unreachable?
4. What breaks first as the rate rises?

16 clusters, with the full fleet's rate for each cluster and each connection, should answer these. The 80 clusters run once their faults are fixed.
