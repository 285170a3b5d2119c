- name: wiped_node_trusts_tokens_file
  rule: A node without data files accepts no token by itself
  test: disk.LostRevocationsTest#wipedNodeAcceptsNoTokenUntilTwoPeersHaveReported
  edits:
    - in: server.security.RevocationRecovery
      from: "this.isDiskIntact = hasDataFiles;"
      to: "this.isDiskIntact = true;"

- name: one_peer_restores_revocations
  rule: One peer does not suffice, because it may have lost its disk too
  test: disk.LostRevocationsTest#wipedNodeAcceptsNoTokenUntilTwoPeersHaveReported
  edits:
    - in: server.security.RevocationRecovery
      from: "nodeCount / 2"
      to: "1"

- name: stale_node_trusts_revocations
  rule: An old disk may lack revocations
  test: disk.LostRevocationsTest#nodeAcceptsNoTokenWhileItsDiskIsStale
  edits:
    - in: server.security.RevocationRecovery
      from: "isDiskIntact = status != DiskStatus.STALE;"
      to: ""

- name: damaged_revocations_count_as_none
  rule: A damaged revocation file is a loss of revocations
  test: disk.LostRevocationsTest#nodeWithADamagedRevocationFileAcceptsNoToken
  edits:
    - in: server.security.RevocationRecovery
      from: "isFileIntact && isDiskIntact"
      to: "isDiskIntact"

- name: restore_drops_revocations
  rule: A restore installs the revocations of its backup
  test: disk.LostRevocationsTest#restoredNodeRefusesTheRevokedTokensOfItsBackup
  edits:
    - in: server.security.NodeRestorer
      from: "restored.merge(file.readRevocations())"
      to: "file.readRevocations()"
