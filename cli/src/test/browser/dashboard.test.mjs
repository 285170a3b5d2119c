// Drives the dashboard in Chromium. MonitoringTest starts the three nodes, and sets the environment variables.
// The tests share one page and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { NODE_URL, OPERATOR_TOKEN, THIRD_NODE_PID } = process.env;

const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  // Chromium otherwise looks up its vendor's hosts at every start.
  args: ["--host-resolver-rules=MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
after(() => browser.close());

const page = await browser.newPage();
const requestedOrigins = new Set();
const pageErrors = [];
page.on("request", (request) => requestedOrigins.add(new URL(request.url()).origin));
page.on("pageerror", (error) => pageErrors.push(error.message));
page.on("console", (message) => {
  if (message.text().includes("Content Security Policy")) {
    pageErrors.push(message.text());
  }
});

function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).waitFor();
}

async function postJson(path, body = {}) {
  const response = await fetch(NODE_URL + path, {
    method: "POST",
    headers: { Authorization: `Bearer ${OPERATOR_TOKEN}` },
    body: JSON.stringify(body),
  });
  const reply = await response.json();
  assert.equal(response.status, 200, JSON.stringify(reply));
  return reply;
}

async function signIn(token) {
  await page.getByLabel("requires a token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

test("shows nothing until it has a valid token, which survives a reload", async () => {
  await page.goto(NODE_URL);
  await signIn("wrong");
  await waitForText("#error", "refused this token");
  assert.equal(await page.locator("main").isVisible(), false);

  await signIn(` ${OPERATOR_TOKEN} `);
  await waitForText("#owner", "legacy");
  await page.reload();
  await waitForText("#next-step", "relaymem migrate start");
});

test("follows the migration and a transfer", async () => {
  await postJson("/v1/migration/start");
  await waitForText("#phases [aria-current]", "shadow");
  await waitForText("#blockers", "Nothing blocks it");
  await waitForText(
    "#next-step",
    `migrate check --endpoint ${NODE_URL} && relaymem migrate handoff --endpoint ${NODE_URL}`,
  );

  await postJson("/v1/migration/handoff");
  const status = await postJson("/v1/leader/transfer", { to: 2 });
  await waitForText("#owner", "raft");
  await waitForText("#headline", "Node 2 accepts writes");
  await waitForText("#epoch", new RegExp(`^${status.epoch}$`));
  await waitForText("#layers tr:first-child", "sealed");
  await waitForText("#layers-note", `epoch ${status.fence.epoch}, index ${status.fence.index}`);
});

test("plots writes apart from recalls", async () => {
  await postJson("/v1/remember", { namespace: "u", id: "m", request_id: "r", text: "likes tea" });

  await page.locator('#latency-chart path[data-color="secondary"][d^="M"]').waitFor({ state: "attached" });
  assert.equal(await page.locator('#latency-chart path[data-color="primary"]').getAttribute("d"), "");
});

test("plots refused requests as errors", async () => {
  const response = await fetch(`${NODE_URL}/v1/get`, {
    method: "POST",
    headers: { Authorization: `Bearer ${OPERATOR_TOKEN}` },
    body: JSON.stringify({ namespace: "u", id: "m", min_index: 1_000_000 }),
  });
  assert.equal((await response.json()).error.code, "REPLICA_BEHIND");

  // The y coordinate of the value 0 is 130.
  const hasValueAboveZero = (color) =>
    /,(?!130(?![\d.]))/.test(document.querySelector(`#rate-chart path[data-color="${color}"]`).getAttribute("d"));
  await page.waitForFunction(hasValueAboveZero, "failure");
  await page.locator('#latency-chart path[data-color="primary"][d^="M"]').waitFor({ state: "attached" });
  assert.equal(await page.evaluate(hasValueAboveZero, "primary"), false);
  assert.equal(await page.evaluate(hasValueAboveZero, "secondary"), true);
});

test("shows the largest and the busiest namespaces and the quotas, with names as text", async () => {
  const namespace = "<i>large</i>";
  await postJson("/v1/remember", { namespace, id: "m", request_id: "r", text: "x".repeat(5000) });
  await postJson("/v1/quota", { prefix: "<i>", max_bytes: 1_234_567 });
  await page.reload();

  await waitForText("#largest tr:first-child", namespace);
  await waitForText("#busiest", namespace);
  await waitForText("#quotas", "1,234,567");
});

test("computes the rate and p99 of an interval, and neither across a restart", async () => {
  const summaries = await page.evaluate(async () => {
    const { summarizeInterval } = await import("/dashboard/metrics.js");
    const createHistogram = (...counts) => new Map([1, 2, Infinity].map((boundMs, index) => [boundMs, counts[index]]));
    const earlier = createHistogram(5, 5, 5);
    const later = createHistogram(103, 105, 105);
    return [summarizeInterval(earlier, later, 2), summarizeInterval(later, earlier, 2)];
  });

  assert.deepEqual(summaries, [
    { rate: 50, p99Ms: 1.5 },
    { rate: null, p99Ms: null },
  ]);
});

test("shows a killed node as unreachable", async () => {
  await waitForText("#nodes tr:nth-child(3)", "current");
  process.kill(Number(THIRD_NODE_PID), "SIGKILL");

  await waitForText("#nodes tr:nth-child(3)", "unreachable");
});

test("withdraws its answer while the node does not respond", async () => {
  await page.context().setOffline(true);
  await waitForText("#error", "does not answer");
  await waitForText("#headline", "outdated");

  await page.context().setOffline(false);
  await page.locator("#error").waitFor({ state: "hidden" });
  await page.waitForFunction(() => /M.*M/.test(document.querySelector("#rate-chart path").getAttribute("d")));
});

test("names what blocks the handoff, and shows markup as text", async () => {
  const markup = '<b id="injected">bold</b>';
  const status = await (await page.waitForResponse("**/v1/status")).json();
  Object.assign(status, { cluster: markup, phase: "shadow", digest_difference_index: 1234 });
  Object.assign(status.recovery, {
    quorum_problem: markup,
    diagnosis: markup,
    disk: { legacy: "current", raft: "stale" },
  });
  status.nodes[0].host = markup;
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));

  await waitForText("#blockers", "digests differ at index 1,234");
  await waitForText("#headline", "reaches no quorum");
  await Promise.all(["#identity", "#blockers", "#recovery", "#nodes"].map((selector) => waitForText(selector, markup)));
  assert.equal(await page.locator("#injected").count(), 0);
});

test("the node refuses a form of another origin, and a rebound host name", async () => {
  const otherPage = await browser.newPage();
  await otherPage.setContent(`<form method="post" enctype="text/plain" action="${NODE_URL}/v1/forget-all"><button>`);
  const formResponse = otherPage.waitForResponse("**/v1/forget-all");
  await otherPage.getByRole("button").click();
  assert.equal((await formResponse).status(), 403);

  const reboundPage = await browser.newPage();
  const reboundResponse = await reboundPage.goto(`http://rebound.test:${new URL(NODE_URL).port}/v1/status`);
  assert.equal(reboundResponse.status(), 403);
  const healthResponse = await reboundPage.goto(`http://rebound.test:${new URL(NODE_URL).port}/health`);
  assert.equal(healthResponse.headers()["content-length"], "0");
});

test("fits a narrow screen", async () => {
  await page.setViewportSize({ width: 375, height: 700 });

  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
});

test("uses only its own node, raises no error, and cannot parse markup", async () => {
  assert.deepEqual([...requestedOrigins], [NODE_URL]);
  assert.deepEqual(pageErrors, []);
  await assert.rejects(
    page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b></b>")),
    /TrustedHTML/,
  );
});
