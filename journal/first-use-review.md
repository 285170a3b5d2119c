# Review: a first use

## Problem

Each feature had been tested by itself, in a new directory, with correct arguments. A user reads the pages in order, reuses
directories, keeps exported variables and mistypes. So the README, the runbook and the examples of the other pages were run in
order on a clean clone, with such mistakes, and each clause of the product's feature list was compared with the code.

## Findings

| What happened | Fix | Test |
|---|---|---|
| The security page's `cluster up --dir run --tokens --tls`, after the README, started the README's cluster **without** tokens or TLS, with a warning and status 0. | `cluster up` and `fleet up` refuse before they start a node. The examples have their own directories. | `FleetCommandTest.namesBadArguments` |
| With `--dir`, every operator's command and `bench` ignored `--token-file` and `--ca-file`, and acted as the operator. | The options override the directory's files. | `SecuredClusterTest.tokenFileOverrides…` |
| After the runbook's `export RELAYMEM_CA_FILE`, data commands would use TLS against a plain local cluster (found by reading). | `--dir` ignores that variable. | `FleetCommandTest.clientsReach…` |
| The runbook's first step needed 80 `backup create` commands, and erasing a forgotten text from a fleet 400 `compact` commands. | `fleet backup`, `fleet compact` | `FleetConfigureCommandTest`, `FleetCommandTest.aFailedCluster…` |
| `migrate status` was answered with "did you mean start?", and `help` with "did you mean check-history?". | Both commands exist. An unknown command lists all names. | `MigrateCommandTest`, `HelpTest`, `CommandErrorTest` |
| Without a locale, as under cron or an MCP client, `remember 'café'` was refused. | The launcher replaces the C locale by C.UTF-8. | `DistributionTest` |
| Errors named the wrong remedy: `cluster up` for a fleet's directory, `AUTH` for a missing `--token-file`, "assigns no slots" for an HTTP port, namespace `''` for a listing, a missing `TEXT` for `'-5 degrees'`, "no memory matches" for a question given as an id. | Each names the cause or the option. | `CommandErrorTest`, `SecuredClusterTest.refusalsName…`, `DataCommandTest` |
| Errors showed Java's names: `NoSuchFileException`, `java.lang.Long`, the phases `UNKNOWN` and `SEALING`. | Plain reasons | `CommandErrorTest`, `NodeConfigFileTest` |
| An export of two memories printed the progress "1 memories", because its timer included the JVM's start. Progress had no test. | The timer starts at the first memory. | `DataCommandTest.importOfOverASecond…` |
| Refusing other origins and rebound names was tested only with headers that the tests wrote. | It held in Chromium too. | `dashboard.test.mjs` |
| `--endpoint` was a RESP port in `bench` and an HTTP port elsewhere. | `bench --address`, as in the data commands | |
| The archive lacked the alert rules that the runbook tells operators to install. | Added | `DistributionTest` |

In the manual, migration was described on two pages and recovery on four; each now has one. The runbook's commands could not be
copied, because they omitted a required option. The Java example lacked its imports and a way to get the artifact.

## What worked

| Check | Result |
|---|---|
| `demo` from a clone, on 8 idle cores, before the fixes | 20 of 20 promises, 56 s |
| `demo` from the archive, with only bash, sh, coreutils and `setsid` on `PATH`, at load average 20, after the fixes | 21 of 21 promises, 69 s |
| The runbook, on two clusters from `fleet configure` with TLS; its new text, on three from `fleet up` | Every step succeeded, with a shorter `--observe`. |
| The Python client, installed into a new Python 3.12 environment | The README's output |
| Node, fleet, hosts, token, secret, PEM and import files with a byte-order mark, CRLF and blank lines | Read like clean ones. A misspelt key was named in node, fleet and import files. |

## Options for the credentials (reasoned)

| With `--dir` | Consequence |
|---|---|
| Refuse `--token-file` | Simplest, but a data command could not run with a lesser token. |
| Options and variables always override | The agent's token that the security page exports would break the next `migrate`, and a production token would be sent to test clusters. |
| Options always; the token variables only in data commands and `mcp` | Chosen. An agent that was given a token never gets the operator's access. |

## Left as it is

- `fleet migrate` performs an irreversible handoff without asking, because scripts depend on that. It has `--dry-run`.
- `--tag a,b` is one tag, because a tag may contain a comma.
- `mcp` and `node` print their own errors, without the hints about options.
- A local fleet cannot be restored in one command; a fleet on separate machines can, with `init-node --restore`.
- `recover replace-node --dir --token-file` has no test of its own, because it needs a stopped node in a secured cluster.
