# The docs contradicted each other

Found by a model that listed the promises of all pages.

Pages that summarized a topic omitted the limits that its own page stated: the delay of a forget by filter, the status of a node that cannot check
tokens, client restarts for a new authority, shared indexes after two restores, small clock steps, expiry without a leader, score rounding, node counts,
resident memory and the round trips of a recall. One said that byte order sorts ISO dates, which holds only for one format and UTC offset. The status fields
`unavailable` and `clock.time_ms` were missing. Each summary now agrees with its topic's page. No behaviour changed, so there is no test and no cost.
