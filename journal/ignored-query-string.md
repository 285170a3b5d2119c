# A condition in a query string was ignored

Found by a model that tested the HTTP interface. `POST /v1/forget?if_version=999` deleted a memory of another version, and
`/v1/count?tags=zz` counted all memories.

- **Cause.** `HttpConnection` refused a query string only for `forget-all`.
- **Fix.** It refuses one in every `POST`, also in an operator's command. `GET` endpoints change nothing, and still ignore it.
- **Test.** `HttpProtocolTest.refusesAQueryStringInEveryPost`.
- **Cost.** A program that appends an unused parameter must remove it.
