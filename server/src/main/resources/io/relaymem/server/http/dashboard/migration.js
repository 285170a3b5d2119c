// Shows the migration's phases, the next step and what blocks it.

import { createElement, formatCount, setContent } from "./dom.js";

const PHASES = ["legacy", "shadow", "sealing", "raft", "finalized"];
const NEXT_STEP_BY_PHASE = { legacy: "start", shadow: "handoff", raft: "finalize" };
const NOTE_BY_PHASE = {
  unknown: "This node has not learnt the phase yet; ask another node.",
  sealing: "The handoff completes by itself once a quorum is connected.",
  finalized: "The migration is complete.",
};

export function renderMigration(status) {
  setContent("phases", ...PHASES.map((phase) => createPhase(phase, status.phase)));
  const step = NEXT_STEP_BY_PHASE[status.phase];
  if (step === undefined) {
    setContent("next-step", NOTE_BY_PHASE[status.phase]);
  } else {
    setContent("next-step", "Next step: ", createElement("code", {}, formatCommands(step)));
  }
  const blockers = listBlockers(status).map((blocker) => `Blocked: ${blocker}.`);
  const lines = blockers.length === 0 && step !== undefined ? ["Nothing blocks it."] : blockers;
  const list = setContent("blockers", ...lines.map((line) => createElement("li", {}, line)));
  list.dataset.color = blockers.length === 0 ? "success" : "failure";
}

/** The commands take a token and a certificate authority from RELAYMEM_TOKEN and RELAYMEM_CA_FILE. */
function formatCommands(step) {
  const steps = step === "handoff" ? ["check", step] : [step];
  const port = location.port || (location.protocol === "https:" ? 443 : 80);
  const endpoint = `${location.protocol}//${location.hostname}:${port}`;
  return steps.map((name) => `relaymem migrate ${name} --endpoint ${endpoint}`).join(" && ");
}

function createPhase(phase, currentPhase) {
  if (phase === currentPhase) {
    return createElement("li", { "data-color": "primary", "aria-current": "step" }, phase);
  }
  return createElement(
    "li",
    PHASES.indexOf(phase) < PHASES.indexOf(currentPhase) ? { "data-color": "success" } : {},
    phase,
  );
}

function listBlockers(status) {
  const blockers = [];
  if (status.recovery.quorum_problem !== null) {
    blockers.push(status.recovery.quorum_problem);
  } else if (status.phase === "legacy" && status.leader === null) {
    blockers.push("no node holds the lease");
  } else if (["shadow", "sealing", "raft"].includes(status.phase) && status.layers.raft.leader === null) {
    blockers.push("Raft has no leader");
  }
  if (status.phase === "shadow" && status.digest_difference_index !== null) {
    blockers.push(`the state digests differ at index ${formatCount(status.digest_difference_index)}`);
  }
  return blockers;
}
