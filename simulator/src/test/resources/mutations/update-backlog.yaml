- name: update_backlog_is_unbounded
  rule: A leader bounds the updates that it has not applied
  test: scenario.UpdateBacklogTest#batchesOfManyNamespacesWaitButASmallOneDoesNot
  edits:
    - in: consensus.write.WriteRouter
      from: "!updates.canAddWrite(write) ||"
      to: ""

- name: write_overtakes_deferred_updates
  rule: A write stays behind the deferred updates of its namespace
  test: scenario.UpdateBacklogTest#busyNamespaceWaitsInOrderWhileOthersOvertakeIt
  edits:
    - in: consensus.write.WriteRouter
      from: "deferredNamespaces.contains(write.submission.getNamespaceHash())"
      to: "false"
