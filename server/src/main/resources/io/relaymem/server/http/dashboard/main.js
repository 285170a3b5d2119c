// Polls the node that served this page, and asks for a token if that node requires one.

import { interruptCharts, updateCharts } from "./charts.js";
import { renderCluster, renderHeadline } from "./cluster.js";
import { setContent } from "./dom.js";
import { renderMigration } from "./migration.js";
import { refreshUsage } from "./usage.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 2000;
const TOKEN_KEY = "relaymem-token";

const content = document.getElementById("content");
const signInForm = document.getElementById("sign-in");
const tokenInput = document.getElementById("token");

class UnauthenticatedError extends Error {}

async function fetchText(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    body: JSON.stringify(body),
    headers: token === null ? {} : { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw response.status === 401 ? new UnauthenticatedError() : new Error(`HTTP ${response.status} for ${path}`);
  }
  return response.text();
}

function showError(message) {
  setContent("error", message).hidden = message === "";
}

function showSignInForm() {
  showError(sessionStorage.getItem(TOKEN_KEY) === null ? "" : "The node refused this token.");
  sessionStorage.removeItem(TOKEN_KEY);
  content.hidden = true;
  signInForm.hidden = false;
  tokenInput.focus();
}

async function refreshPage() {
  const [statusText, metricsText] = await Promise.all([fetchText("/v1/status"), fetchText("/metrics")]);
  const status = JSON.parse(statusText);
  renderCluster(status);
  renderMigration(status);
  updateCharts(metricsText);
  refreshUsage(fetchText);
  showError("");
  content.hidden = false;
  content.classList.remove("outdated");
}

/** Repeats until the node asks for a token. */
async function pollNode() {
  try {
    await refreshPage();
  } catch (error) {
    if (error instanceof UnauthenticatedError) {
      showSignInForm();
      return;
    }
    // The last answer of a paused leader must not look like a current claim.
    renderHeadline("The state below is outdated", "failure");
    content.classList.add("outdated");
    interruptCharts();
    showError(`The node does not answer (${error.message}). Retrying.`);
  }
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, tokenInput.value.trim());
  signInForm.reset();
  signInForm.hidden = true;
  pollNode();
});

pollNode();
