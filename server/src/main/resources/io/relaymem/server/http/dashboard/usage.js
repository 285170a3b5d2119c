// Shows the largest and the busiest namespaces that the token may read, and an operator's quotas.

import { createElement, formatCount, setContent } from "./dom.js";

/** A ranking by bytes makes the node visit every namespace. */
const REFRESH_INTERVAL_MS = 15_000;

let lastRefreshMs = -Infinity;

/** `fetchText(path, body)` requests this node. A table is empty while its request fails. */
export async function refreshUsage(fetchText) {
  if (performance.now() - lastRefreshMs < REFRESH_INTERVAL_MS) {
    return;
  }
  lastRefreshMs = performance.now();
  const fetchRows = (key, path, body) =>
    fetchText(path, body).then(
      (text) => JSON.parse(text)[key],
      () => [],
    );
  const [largest, busiest, quotas] = await Promise.all([
    fetchRows("namespaces", "/v1/usage", { by: "bytes" }),
    fetchRows("namespaces", "/v1/usage", { by: "requests" }),
    fetchRows("quotas", "/v1/quotas"),
  ]);
  setContent("largest", ...largest.map((row) => createUsageRow(row.namespace, row.memories, row.bytes)));
  setContent("busiest", ...busiest.map((row) => createUsageRow(row.namespace, row.requests, row.bytes)));
  setContent(
    "quotas",
    ...quotas.map((row) =>
      createUsageRow(JSON.stringify(row.prefix), row.max_bytes, row.max_total_bytes, row.total_bytes),
    ),
  );
  document.getElementById("quota-card").hidden = quotas.length === 0;
}

function createUsageRow(name, ...counts) {
  return createElement(
    "tr",
    {},
    createElement("td", { class: "name" }, name),
    ...counts.map((count) => createElement("td", { class: "number" }, count === null ? "" : formatCount(count))),
  );
}
