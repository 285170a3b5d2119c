# When a command may replace a file

On f513f7e, `export --namespace TYPO` replaced an export of 691 memories by an empty file, and succeeded.

| Rule | Verdict |
|---|---|
| Refuse only an empty result | A typo that names another namespace, or another file, still loses the content. |
| Never replace without `--overwrite` | Breaks every daily export to one file. |
| The new export must have all of the old one's namespaces | A daily export fails when a user is forgotten. |
| **The file is an export, all its namespaces are selected, and one of them still exists** | Chosen. It reads the old file once. It cannot recognize another cluster that shares a namespace name. |

Reading every other command that writes to a path found four more cases, which are now refused:

- `certificate` with a mistyped `--ca-dir` created an authority, and replaced a node's files with ones that no peer trusts.
- `certificate` replaced `ca.key` if `ca.pem` was missing, and another authority's `ca.pem` in `--output`.
- A new cluster replaced `operator.token` if `tokens.json` was missing.
- `chaos --report` replaced any file.

Backups, `fleet configure`, `cluster up`, `demo` and `power-loss` refused already.
