# A time in another unit deleted the wrong memories

**Problem.** A `forget-all` with `{"created_at_ms":{"lt":1796986102373560}}`, 30 days ago in microseconds, deleted a new
memory. Seconds do the same with `gt`. A `created_at_ms` that was written in seconds made the memory 57 years old for the
next cleanup, and an expiry time given as `ttl_ms` kept it for 57 years.

**Decision.** `TimeChecks` refuses these when a request is parsed, which all interfaces share: HTTP, RESP, imports, the
command line, the MCP server and the clients. [The docs](../docs/reference/filters.md#time-units) have the ranges. Durations of the
settings already had ranges, and names or suffixes with their unit.

| Option (all reasoned) | Why not |
|---|---|
| Guess the unit, and convert | A guess then deletes data, and the stored value differs from the given one |
| Accept only times near the present | Refuses 0 and imports of old memories, both documented |
| Refuse everything below 10^12, as for `expires_at_ms` | The same, and a release's fixture has `created_at_ms` 5 |
| Check in the engine | Entries that a release accepted would apply differently after an upgrade |

**What was easy to miss.**

- The log holds a filter as JSON, and the engine parses it with the request parser. A stricter parser would have made an
  accepted entry malformed. `parseLoggedFilter` therefore skips the check, and `FilterTest` applies such an entry.
- The Java client of every release sends a range as `gte` and `lte`, with the limits of a long for an open end. Those
  must stay valid, and the check uses the inclusive bound, so that a client and a node agree on every value.
- `now_seconds - 30 days in milliseconds` is negative, and as a lower bound matches everything. The check uses the magnitude.

**A date's digits.** `{"created_at_ms":{"gt":20270110}}` passed as 5.6 hours after the epoch, and so matched every memory. The check now refuses
ranges, not valid dates: a client sends `gt 20270131` as `gte 20270132`. Years begin at 2010, because 2000 is a common small time in tests.
`yyMMdd` and days since the epoch stay undetected. The 12- and 14-digit forms cost four months of 1976 and the years 2606 to 2635.

**Cost.** Times from 2 January to 26 April 1970 cannot be given. An export that holds a time in seconds needs a
correction before its import.

**Not detectable.** `ttl_ms` 3600 may be meant as an hour, and times within metadata have no known unit.
