// Derives rates and percentiles from two readings of the latency histogram in /metrics.

const BUCKET_LINE = /^relaymem_request_duration_seconds_bucket\{operation="([^"]+)",le="([^"]+)"\} (\S+)$/gm;
const ERROR_LINE = /^relaymem_errors_total\{[^}]*\} (\S+)$/gm;
const SUCCESS_LINE = /^relaymem_successful_requests_total\{operation="([^"]+)"\} (\S+)$/gm;
const WRITE_OPERATIONS = new Set(["remember", "update", "refresh", "forget", "forget-all", "batch"]);

/** Returns, for recalls and for writes, a map from each upper bound in ms to its cumulative count. */
export function parseHistograms(metricsText) {
  const histograms = { recalls: new Map(), writes: new Map() };
  for (const [, operation, bound, count] of metricsText.matchAll(BUCKET_LINE)) {
    const histogram = WRITE_OPERATIONS.has(operation) ? histograms.writes : histograms.recalls;
    const boundMs = bound === "+Inf" ? Infinity : 1000 * Number(bound);
    histogram.set(boundMs, (histogram.get(boundMs) ?? 0) + Number(count));
  }
  return histograms;
}

/** Returns the numbers of successful recalls, successful writes and error replies. */
export function parseCounts(metricsText) {
  const errors = [...metricsText.matchAll(ERROR_LINE)].reduce((sum, [, count]) => sum + Number(count), 0);
  const counts = { recalls: 0, writes: 0, errors };
  for (const [, operation, count] of metricsText.matchAll(SUCCESS_LINE)) {
    counts[WRITE_OPERATIONS.has(operation) ? "writes" : "recalls"] += Number(count);
  }
  return counts;
}

/** Summarizes the requests between two readings. Both values are null if a restart has reset the counts. */
export function summarizeInterval(earlier, later, seconds) {
  const buckets = [...later].map(([boundMs, count]) => ({ boundMs, count: count - earlier.get(boundMs) }));
  if (buckets.some((bucket) => bucket.count < 0)) {
    return { rate: null, p99Ms: null };
  }
  const totalCount = buckets.at(-1).count;
  return { rate: totalCount / seconds, p99Ms: totalCount === 0 ? null : interpolateRank(buckets, 0.99 * totalCount) };
}

/** Interpolates within the bucket, as Prometheus does. The unbounded bucket yields its lower bound. */
function interpolateRank(buckets, rank) {
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const upper = buckets[index];
  const lower = buckets[index - 1] ?? { boundMs: 0, count: 0 };
  const fraction = (rank - lower.count) / (upper.count - lower.count);
  return upper.boundMs === Infinity ? lower.boundMs : lower.boundMs + fraction * (upper.boundMs - lower.boundMs);
}
