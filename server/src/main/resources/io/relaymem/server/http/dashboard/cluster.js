// Shows the write authority, the two layers and the nodes, all from one reply of /v1/status.

import { createBadge, createRow, formatCount, formatNode, setContent } from "./dom.js";

/** In ascending order of trust. */
const COLOR_BY_DISK_STATUS = { stale: "failure", unverified: "warning", current: "success" };

export function renderCluster(status) {
  document.title = `${status.cluster}, node ${status.node} - relaymem`;
  setContent(
    "identity",
    `cluster ${status.cluster} at version ${status.cluster_version}, as node ${status.node} (build ${status.build}) sees it`,
  );
  renderAuthority(status);
  renderLayers(status);
  renderNodes(status);
}

export function renderHeadline(text, color) {
  setContent("headline", text).dataset.color = color;
}

function renderAuthority(status) {
  const usedBytes = status.memory.logical_bytes + status.request_ids.fingerprint_bytes;
  const usedPercent = Math.round((100 * usedBytes) / status.memory.max_bytes);
  if (status.recovery.quorum_problem !== null) {
    renderHeadline("This node reaches no quorum", "failure");
  } else if (status.leader !== null && usedPercent >= 100) {
    renderHeadline(`Node ${status.leader} leads, but the memory is full`, "warning");
  } else if (status.leader !== null) {
    renderHeadline(`Node ${status.leader} accepts writes`, "success");
  } else if (status.phase === "unknown") {
    renderHeadline("This node is recovering, and does not know who accepts writes", "warning");
  } else {
    renderHeadline("This node knows of no node that accepts writes", "failure");
  }
  setContent("owner", status.owner);
  setContent("epoch", formatCount(status.epoch));
  setContent("leader", formatNode(status.leader));
  setContent("commit-index", formatCount(status.commit_index));
  setContent("memories", formatCount(status.memory.memories));
  setContent("memory-used", `${usedPercent}%`);
}

function renderLayers(status) {
  const { legacy, raft } = status.layers;
  const createRole = (layer, idleRole) =>
    status.owner === layer
      ? createBadge("owns writes", "success")
      : createBadge(status.phase === "unknown" ? "unknown" : idleRole, "muted");
  setContent(
    "layers",
    createRow("Legacy", formatNode(legacy.leader), createRole("legacy", legacy.sealed ? "sealed" : "sealing")),
    createRow("Raft", formatNode(raft.leader), createRole("raft", status.phase === "legacy" ? "idle" : "in shadow")),
  );
  setContent("layers-note", describeLayers(status));
}

function describeLayers({ fence, layers: { legacy, raft } }) {
  if (fence !== null) {
    return `Raft has owned writes since the fence at epoch ${fence.epoch}, index ${formatCount(fence.index)}.`;
  }
  return legacy.leader !== null && raft.leader !== null && legacy.leader !== raft.leader
    ? "Different leaders are normal. Only the owner's leader accepts writes."
    : "Only the owner's leader accepts writes.";
}

function renderNodes(status) {
  const ownDiskStatuses = Object.values(status.recovery.disk);
  const self = {
    id: status.node,
    reachable: true,
    disk: Object.keys(COLOR_BY_DISK_STATUS).find((disk) => ownDiskStatuses.includes(disk)),
    applied_index: status.applied_index,
    lag_entries: status.lag_entries,
  };
  const reports = [self, ...status.peers].filter((report) => report.reachable);
  const { voters, learners } = status.membership;
  const members = status.nodes.filter((node) => voters.includes(node.id) || learners.includes(node.id));
  const rows = members.map((node) =>
    createRow(
      `${node.id}${node.id === status.node ? " (this node)" : ""}${learners.includes(node.id) ? " (learner)" : ""}`,
      `${node.host}:${node.http_port}${node.generation > 0 ? ` (generation ${node.generation})` : ""}`,
      ...createReportCells(
        reports.find((report) => report.id === node.id),
        status.leader,
      ),
    ),
  );
  setContent("nodes", ...rows);
  setContent(
    "recovery",
    self.disk === "current"
      ? "Lag is in log entries. Peers report four times a second, so theirs includes that delay."
      : describeRecovery(status.recovery),
  );
}

function createReportCells(report, leaderId) {
  if (report === undefined) {
    return [createBadge("unreachable", "failure"), "", "", ""];
  }
  return [
    report.id === leaderId ? createBadge("leader", "primary") : createBadge("follower", "muted"),
    createBadge(report.disk, COLOR_BY_DISK_STATUS[report.disk]),
    formatCount(report.applied_index),
    formatCount(report.lag_entries),
  ];
}

function describeRecovery(recovery) {
  const download =
    recovery.download_total_bytes > 0
      ? ` It has ${Math.floor((100 * recovery.downloaded_bytes) / recovery.download_total_bytes)}% of a snapshot.`
      : "";
  return `This node is recovering: ${recovery.diagnosis}.${download}`;
}
