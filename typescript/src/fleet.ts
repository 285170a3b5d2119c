/** Routes a request to the cluster of its namespace, and retries it until it has a result or a final error. */

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./cluster.js";
import type { Credentials } from "./credentials.js";
import { RequestError, TransportError } from "./errors.js";
import type { Node } from "./node.js";
import { computeSlot, parseSlots, SLOT_COUNT } from "./slots.js";
import type { ErrorCode, Schemas } from "./types.js";

const IMMEDIATE_RETRY_COUNT = 3;
const MAX_BACKOFF_EXPONENT = 8;
/** After so many failed connections in a row, another cluster is asked, because this one may have been removed. */
const FAILURES_PER_CLUSTER = 4;

/** These follow from the stored result of a request id, so no other attempt can have a different outcome. */
const STORED_RESULTS: ErrorCode[] = ["NOT_FOUND", "VERSION_MISMATCH", "REQUEST_ID_CONFLICT"];

export interface Call {
  path: string;
  /** Absent in a GET. */
  body?: string;
  slot: number;
  /** Absent in a recall. */
  requestId?: string;
  /** The cluster to try first, by default the owner of `slot`. After a result, the one that gave it. */
  cluster?: Cluster;
  /** Whether no other cluster may answer. */
  isPinned?: boolean;
}

export class Fleet {
  readonly #seedCluster: Cluster;
  readonly #clustersByName = new Map<string, Cluster>();
  readonly #owners = new Array<Cluster | undefined>(SLOT_COUNT).fill(undefined);

  constructor(
    addresses: string[],
    private readonly credentials: Credentials,
    private readonly timeoutMs: number,
  ) {
    this.#seedCluster = this.#createCluster(addresses);
  }

  async executeCall<Result>(call: Call): Promise<Result> {
    const deadline = performance.now() + this.timeoutMs;
    const isWrite = call.requestId !== undefined;
    let cluster = call.cluster ?? this.#owners[call.slot] ?? this.#seedCluster;
    let node: Node | undefined;
    let code: ErrorCode = isWrite ? "NO_LEADER" : "NO_QUORUM";
    let mayCommit = false;
    let failureCount = 0;
    const createError = (message: string) =>
      isWrite && mayCommit && !STORED_RESULTS.includes(code)
        ? new RequestError("OUTCOME_UNKNOWN", `the write may have been applied; ${message}`, call.requestId)
        : new RequestError(code, message, call.requestId);
    cluster.recordRequest();
    for (let retryCount = 0; ; retryCount++) {
      node = cluster.selectNode(call.slot, isWrite, node);
      const token = this.credentials.getToken();
      const response = await cluster
        .sendRequest<Result>(node, call.path, call.body, deadline)
        .catch(requireTransportError);
      let message: string;
      let retryAfterMs = 0;
      if (response instanceof TransportError) {
        message = response.message;
        mayCommit ||= response.wasSent;
        node.recordFailure();
        if (++failureCount % FAILURES_PER_CLUSTER === 0 && !call.isPinned) {
          cluster = this.#selectOtherCluster(cluster);
        }
      } else if (!response.error) {
        node.recordSuccess();
        call.cluster = cluster;
        return response.result;
      } else if (response.error.code === "WRONG_CLUSTER") {
        message = response.error.message;
        failureCount = 0;
        cluster = this.#recordRedirect(call.slot, response.error);
      } else {
        ({ code, message } = response.error);
        mayCommit ||= code === "OUTCOME_UNKNOWN";
        retryAfterMs = response.error.retry_after_ms ?? 0;
        if (!response.error.retryable && !this.#hasNewToken(code, token)) {
          throw createError(message);
        }
        if (!cluster.tryAcquireRetryToken()) {
          throw createError(`the retry budget is exhausted; last error: ${message}`);
        }
        // Excluding an overloaded node would move a hot namespace's load from node to node.
        if (response.error.retryable && code !== "OVERLOADED") {
          node.recordFailure();
        }
      }
      const backoffMs = drawBackoffMs(retryCount, retryAfterMs);
      if (performance.now() + backoffMs >= deadline) {
        throw createError(`no result within timeoutMs=${this.timeoutMs}; last error: ${message}`);
      }
      await sleep(backoffMs);
    }
  }

  /**
   * Returns the presumed owners of `slots`, which must include those of the namespaces with `prefix`. HTTP has no list of
   * clusters, so a count of such a namespace in each unknown slot is redirected to the slot's owner.
   */
  async discoverOwners(prefix: string, slots: readonly number[]): Promise<Cluster[]> {
    for (let suffix = 0; ;) {
      const unknownSlots = new Set(slots.filter((slot) => !this.#owners[slot]));
      if (unknownSlots.size === 0) {
        return [...new Set(slots.map((slot) => this.#owners[slot] as Cluster))];
      }
      let namespace: string;
      do {
        namespace = prefix + (suffix++).toString(36);
      } while (!unknownSlots.has(computeSlot(namespace)));
      const call: Call = { path: "/v1/count", body: JSON.stringify({ namespace }), slot: computeSlot(namespace) };
      // Without a redirect, only a new status tells which further slots the cluster has.
      this.#seedCluster.expireStatus();
      await this.executeCall(call);
      this.#owners[call.slot] = call.cluster;
    }
  }

  /** Returns the result of `cluster` or of a substitute, and the slots that it covers. It updates the presumed owners. */
  async askCluster<Result extends { slots?: string }>(cluster: Cluster, call: Call): Promise<[Result, number[]]> {
    const sentCall = { ...call, cluster };
    const result = await this.executeCall<Result>(sentCall);
    // A cluster states its slots once it has taken part in a move. Until then, they do not change.
    const slots = parseSlots(result.slots ?? sentCall.cluster.slots);
    this.#assignSlots(cluster, []);
    this.#assignSlots(sentCall.cluster, slots);
    return [result, slots];
  }

  /** Returns the result of each of `cluster`'s nodes that answers, or else rejects. */
  async askNodes<Result>(cluster: Cluster, path: string, body: string): Promise<Result[]> {
    const deadline = performance.now() + this.timeoutMs;
    const responses = await Promise.all(
      cluster.nodes.map((node) => cluster.sendRequest<Result>(node, path, body, deadline).catch(requireTransportError)),
    );
    const results = responses.flatMap((response) => ("result" in response ? [response.result] : []));
    return results.length > 0
      ? results
      : [await this.executeCall<Result>({ path, body, slot: 0, cluster, isPinned: true })];
  }

  /** Reads each cluster's slots again, before a request whose result does not reveal a move. */
  forgetOwners(): void {
    this.#owners.fill(undefined);
  }

  close(): void {
    for (const cluster of [this.#seedCluster, ...this.#clustersByName.values()]) {
      cluster.close();
    }
  }

  #createCluster(addresses: string[]): Cluster {
    return new Cluster(addresses, this.credentials, (cluster, status) => {
      if (!this.#clustersByName.has(status.cluster)) {
        this.#clustersByName.set(status.cluster, cluster);
      }
      this.#assignSlots(this.#clustersByName.get(status.cluster) as Cluster, parseSlots(status.slots));
    });
  }

  #assignSlots(cluster: Cluster, slots: number[]): void {
    this.#owners.forEach((owner, slot) => {
      if (owner === cluster) {
        this.#owners[slot] = undefined;
      }
    });
    for (const slot of slots) {
      this.#owners[slot] = cluster;
    }
  }

  #selectOtherCluster(failed: Cluster): Cluster {
    const others = [...this.#clustersByName.values()].filter((cluster) => cluster !== failed);
    return others[Math.floor(Math.random() * others.length)] ?? failed;
  }

  #recordRedirect(slot: number, { cluster: name = "", addresses = [] }: Schemas["Error"]["error"]): Cluster {
    const cluster = this.#clustersByName.get(name) ?? this.#createCluster([]);
    cluster.addNodes(addresses);
    if (this.#owners[slot] !== cluster) {
      // Further slots have probably moved.
      cluster.expireStatus();
    }
    this.#clustersByName.set(name, cluster);
    this.#owners[slot] = cluster;
    return cluster;
  }

  #hasNewToken(code: ErrorCode, sentToken: string | undefined): boolean {
    if (code === "UNAUTHENTICATED") {
      this.credentials.reloadToken();
    }
    return code === "UNAUTHENTICATED" && this.credentials.getToken() !== sentToken;
  }
}

function requireTransportError(error: unknown): TransportError {
  if (error instanceof TransportError) {
    return error;
  }
  throw error;
}

function drawBackoffMs(retryCount: number, retryAfterMs: number): number {
  if (!retryAfterMs && retryCount < IMMEDIATE_RETRY_COUNT) {
    return 0;
  }
  return retryAfterMs + Math.random() * Math.max(retryAfterMs, 2 ** Math.min(retryCount, MAX_BACKOFF_EXPONENT));
}
