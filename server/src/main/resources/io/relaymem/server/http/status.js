"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 2000;

function setText(id, text) {
  document.getElementById(id).textContent = text;
}

function fillTable(id, rows) {
  const body = document.getElementById(id);
  body.replaceChildren();
  for (const values of rows) {
    const row = body.insertRow();
    values.forEach((value) => (row.insertCell().textContent = value ?? "none"));
  }
}

function formatBytes(byteCount) {
  return `${(byteCount / 2 ** 20).toFixed(1)} MiB`;
}

function renderStatus(status) {
  const { fence, layers, memory, recovery } = status;
  const download = `${formatBytes(recovery.downloaded_bytes)} of ${formatBytes(recovery.download_total_bytes)}`;
  const authority = `Node ${status.leader} accepts writes (${status.owner}, epoch ${status.epoch})`;
  setText("identity", `relaymem · cluster ${status.cluster} · node ${status.node} · view ${status.view_version}`);
  setText("authority", status.leader === null ? "No node is known to accept writes" : authority);
  setText("problem", recovery.quorum_problem ?? "");
  fillTable("details", [
    ["Phase", status.phase],
    ["Serves recalls", status.serves_recalls],
    ["Commit index", status.commit_index],
    ["Applied index", status.applied_index],
    ["Fence", fence && `epoch ${fence.epoch}, index ${fence.index}`],
    ["Legacy layer's leader", layers.legacy.sealed ? "sealed" : layers.legacy.leader],
    ["Raft layer's leader", layers.raft.leader],
    ["Disk", `legacy ${recovery.disk.legacy}, Raft ${recovery.disk.raft}`],
    ["Diagnosis at start", recovery.diagnosis],
    ["Snapshot download", recovery.download_total_bytes > 0 ? download : null],
    ["Memories", `${memory.memories} in ${memory.namespaces} namespaces`],
    ["Stored", `${formatBytes(memory.logical_bytes)} of ${formatBytes(memory.max_bytes)}`],
  ]);
  fillTable("peers", status.peers.map((peer) => [peer.id, peer.reachable, peer.disk, peer.applied_index]));
}

async function refreshStatus() {
  try {
    const response = await fetch("/v1/status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    renderStatus(await response.json());
  } catch (error) {
    setText("authority", "This node does not answer");
    setText("problem", `The values below are from its last answer. ${error.message}`);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
