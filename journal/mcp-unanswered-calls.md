# The MCP server left calls unanswered

Found by a model that tested the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| Parallel calls ended the session with status 0 | The SDK's output queue fails under contention | Replies are written under a lock, with at most 128 open requests |
| A call was dropped when the input closed | Nothing waited for it | The server waits up to 2 minutes, and otherwise exits with 1 |
| Invalid UTF-8 merged two ids | The reader replaced the bytes | The line gets a parse error |
| A client without `initialize` got no reply | The SDK waits for the handshake | It gets an error |
| `"tags": null` was refused | The schema | Null arguments are removed |
| The server exited if the cluster was down | It connected only at its start | Each call tries again |

`McpServerTest.answersEveryCallBeforeItExitsEvenIfTheClusterIsDown` shows them. A native library that cannot be loaded now gets one
line instead of a stack trace, without a test. Each request is parsed once more.
