# Showing that the safety tests can fail

## Problem

In the protocol model, eight removed rules each survived 2,500 random runs. A clean random search therefore says little
about a rule that needs a long, exact schedule.

## Options

| Option | Verdict |
|---|---|
| Switches in the production code | Rejected: a release would contain the means to turn safety off. |
| A general mutation tool such as PIT | Rejected, reasoned: thousands of operator flips, most of which change only timing, and no link from a rule to its test. |
| Patch files, with a build for each | Rejected, reasoned: a Maven build for each of about 70 mutations, and patches break when lines move. |
| **One source edit for each rule, compiled alone and loaded by a fresh class loader** | Fits in every CI run. An edit that no longer matches fails the suite, so the catalogue cannot go out of date silently. |

A failure counts only if it is an assertion, an invariant or one of the replica's own checks. A step that times out does
not count, because it may only mean that the schedule went another way.

## What the first run showed

- 65 of 66 mutations were caught. `no_fsync` survived: the simulated power cut happened to keep the unsynced sector. The
  scenario now cuts the power ten times.
- **A bug.** In the schedule with two successive old disks, a deposed holder whose clock had been frozen reported
  `accepts_writes` 3.9 s after its replacement. Two unverified acknowledgements, which could commit nothing, still
  counted as contact with a quorum. No write was acknowledged. Fix for the whole kind: the view counts only current
  nodes, as the read barrier does.
- **A wrong guess.** Because copies are pulled here, `copy_keeps_fence` first seemed unreachable: the new leader's start
  entry usually truncates the other fence before any copy. It is reachable when the first leader is elected again, since
  its fence then precedes its new start entry.
