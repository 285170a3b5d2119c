# Inline commands stored other text than Redis would

Found by a model that compared inline commands with `redis-cli`. `"a\bc"` was stored as `abc`, and `ab"c"` with its quotes.

- **Cause.** `InlineCommandParser` lacked `\a`, `\b` and `\'`, and took a quote only at the start of an argument. It also split
  `"a"b` into two arguments, and escaped the limit of 8,192 arguments.
- **Fix.** It follows Redis's rules, except that a zero byte is data and does not end the line. The limit applies.
- **Tests.** In `RespDecoderTest`: `unquotesInlineArgumentsLikeRedis`, `refusesUnbalancedQuotesLikeRedis` and
  `limitsTheArgumentsOfAnInlineCommand`.
- **Cost.** Unquoted JSON in an inline command is now a protocol error, as in Redis.
