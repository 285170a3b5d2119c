# The main job on loopback before 1da26b19

On 32 AMD EPYC vCPUs. In the first table, "Release" is f513f7e and "This build" is 14caac1 (9dd3841 in the first run at 280,000/s), both under the latter's generator.

## The main job on loopback

This short form gives the events 2.3 times their usual weight. At 280,000 requests/s it uses `--threads 3`.

```sh
./relaymem bench --workload main-job --rate 700000 --threads 6 --set warmup_seconds=14 --set duration_seconds=26 --set \
  'events=[{"at_seconds":3,"action":"handoff"},{"at_seconds":7,"action":"kill_leader"},{"at_seconds":11,"action":"restart"}]'
```

| Requests/s | Build | Recall p99, ms | Recall p99.9, ms | Write p99, ms | CPU per request, µs | Within the limits |
|---|---|---|---|---|---|---|
| 280,000 | Release | 2.24, 2.29, 2.11 | 4.3, 4.4, 4.2 | 7.7, 7.7, 7.7 | 35.7, 35.2, 34.6 | 3 of 3 |
| | This build | 3.63, 2.50, 2.08 | 27.5, 9.3, 7.0 | 9.0, 5.8, 5.9 | 33.9, 37.3, 34.7 | 3 of 3 |
| 700,000 | Release | 8.6, 5.5, 6.0 | 22, 33, 23 | 12.5, 11.2, 18.2 | 20.9, 20.2, 20.3 | 0 of 3 |
| | This build | 12.0, 11.6, 12.2 | 101, 91, 92 | 27.1, 22.9, 30.1 | 22.0, 21.7, 21.3 | 0 of 3 |

## Cost of the fixes since c1a6d1b

The [short form](#the-main-job-on-loopback) at 280,000 requests/s ran alternately, each build with its own generator and client. No run had a wrong answer or a failed request.
None was within the limits: this host was slower than the one above, and its steal time varied, so small differences in latency mean nothing.

| | c1a6d1b | 11b7286b |
|---|---|---|
| Steal time, % | 4.1, 1.6, 3.5 | 0.3, 8.6, 2.7 |
| Recall p99, ms | 12.4, 11.7, 11.5 | 7.1, 31.2, 13.7 |
| Write p99, ms | 23.8, 22.0, 23.3 | 16.5, 53.0, 29.2 |
| Longest write gap, ms | 114, 71, 80 | 98, 142, 142 |
| Nodes' CPU per request, µs | 39.6, 40.4, 39.3 | 40.1, 41.4, 41.9 |
| Nodes' resident memory, MiB | 4,330, 4,362, 4,379 | 4,338, 4,366, 4,318 |
