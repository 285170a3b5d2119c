- name: wiped_node_trusts_tokens_file
  rule: A node without data files accepts no token by itself
  test: disk.LostRevocationsTest#wipedNodeAcceptsNoTokenUntilTwoPeersHaveReported
  edits:
    - in: server.security.RevocationRecovery
      from: "hasDataFiles ? DiskStatus.UNVERIFIED : DiskStatus.STALE"
      to: "DiskStatus.UNVERIFIED"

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
      from: " || diskStatus == DiskStatus.STALE"
      to: ""

- name: damaged_revocations_count_as_none
  rule: A damaged revocation file is a loss of revocations
  test: disk.LostRevocationsTest#nodeWithADamagedRevocationFileAcceptsNoToken
  edits:
    - in: server.security.RevocationRecovery
      from: "integrity == Integrity.DAMAGED || "
      to: ""

- name: unverified_disk_trusts_revocations
  rule: A disk without a witness may be an old one that lacks revocations
  test: disk.LostRevocationsTest#diskThatIsLoadingOrUnverifiedServesOnlyStatusUntilAMajorityHasReported
  edits:
    - in: server.security.RevocationRecovery
      from: "diskStatus == DiskStatus.CURRENT"
      to: "diskStatus != DiskStatus.STALE"

- name: partial_revocations_get_a_checksum
  rule: A list that replaces a damaged one is not intact before a majority has reported
  test: disk.LostRevocationsTest#damagedListIsNotTrustedAfterLaterRevocationsAndRestarts(java.lang.String)
  edits:
    - in: server.security.TokenStore
      from: "isStoredListIntact || recovery.isComplete()"
      to: "true"

- name: restore_drops_revocations
  rule: A restore installs the revocations of its backup
  test: disk.LostRevocationsTest#restoredNodeRefusesTheRevokedTokensOfItsBackup
  edits:
    - in: server.security.NodeRestorer
      from: "restored.merge(file.readRevocations())"
      to: "file.readRevocations()"

- name: stale_peer_tells_the_size
  rule: A peer with an empty disk does not know whether the cluster has grown
  test: disk.LostRevocationsTest#wipedNodeOfAClusterThatHasGrownToFiveNeedsTwoPeers(io.relaymem.api.cluster.DiskStatus)
  edits:
    - in: server.security.RevocationRecovery
      from: "senderStatus != DiskStatus.STALE"
      to: "true"

- name: wiped_node_counts_the_initial_nodes
  rule: A node with an empty disk needs a majority of all nodes that its peers know
  test: disk.LostRevocationsTest#wipedNodeOfAClusterThatHasGrownToFiveNeedsTwoPeers(io.relaymem.api.cluster.DiskStatus)
  edits:
    - in: server.security.RevocationRecovery
      from: "highestNodeId / 2"
      to: "0"
