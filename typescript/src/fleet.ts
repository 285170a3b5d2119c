/** Routes a request to the cluster of its namespace, and retries it until it has a result or a final error. */

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./cluster.js";
import type { Credentials } from "./credentials.js";
import { RequestError, TransportError } from "./errors.js";
import type { Node } from "./node.js";
import { computeSlot, findHashTag, parseSlotRanges, SLOT_COUNT } from "./slots.js";
import type { ErrorCode, Schemas } from "./types.js";

const IMMEDIATE_RETRY_COUNT = 3;
const MAX_BACKOFF_EXPONENT = 8;

/** These follow from the stored result of a request id, so no other attempt can have a different outcome. */
const STORED_RESULTS: ErrorCode[] = ["NOT_FOUND", "VERSION_MISMATCH", "REQUEST_ID_CONFLICT"];

export interface Call {
  path: string;
  body: string;
  slot: number;
  /** Absent in a recall. */
  requestId?: string;
  /** By default the owner of `slot`. */
  cluster?: Cluster;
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
      } else if (!response.error) {
        node.recordSuccess();
        return response.result;
      } else if (response.error.code === "WRONG_CLUSTER") {
        message = response.error.message;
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
   * Returns the clusters that can have a namespace with `prefix`. HTTP has no list of them, so a count of such a
   * namespace in each unknown slot is redirected to the slot's owner.
   */
  async discoverClusters(prefix: string): Promise<Cluster[]> {
    const fixedSlot = findHashTag(prefix) ? computeSlot(prefix) : undefined;
    const listOwners = () => (fixedSlot === undefined ? this.#owners : [this.#owners[fixedSlot]]);
    for (let suffix = 0; listOwners().includes(undefined);) {
      let namespace: string;
      do {
        namespace = prefix + (suffix++).toString(36);
      } while (this.#owners[computeSlot(namespace)] && listOwners().includes(undefined));
      await this.executeCall({ path: "/v1/count", body: JSON.stringify({ namespace }), slot: computeSlot(namespace) });
    }
    return [...new Set(listOwners() as Cluster[])];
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
      for (const [firstSlot, lastSlot] of parseSlotRanges(status.slots)) {
        this.#owners.fill(this.#clustersByName.get(status.cluster), firstSlot, lastSlot + 1);
      }
    });
  }

  #recordRedirect(slot: number, { cluster: name = "", addresses = [] }: Schemas["Error"]["error"]): Cluster {
    const cluster = this.#clustersByName.get(name) ?? this.#createCluster([]);
    cluster.addNodes(addresses);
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
