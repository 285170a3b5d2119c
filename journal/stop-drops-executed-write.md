# A stopping node executed a write and did not answer it

Found by a model that tested the network edge. Eight connections each pipelined 2,000 HTTP writes to a follower. After SIGTERM, each had
one more stored write than replies.

- **Cause.** The stop waits 2.5 s for replies, but `PipelineCredit` extends a long pipeline's deadlines, so its writes kept starting
  until the exit.
- **Fix.** From the start of that wait, no deadline is over 1.4 s away. The rest of the pipeline gets `OVERLOADED` and is not executed.
- **Test.** `DeadlineTest.stoppingNodeAnswersALongPipelineInTime` in the simulator, with the mutation `stopping_node_keeps_the_credit`.
- **Cost.** A pipeline that would have finished in the last second of the wait is partly refused.
