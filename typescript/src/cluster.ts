/** The nodes of one cluster, as the last status of one of them lists them. */

import type { Credentials } from "./credentials.js";
import { TransportError } from "./errors.js";
import { Node, type Response } from "./node.js";
import type { Schemas } from "./types.js";

const STATUS_LIFETIME_MS = 30_000;
const BUDGET_CAPACITY = 1024;
const TOKENS_PER_REQUEST = 0.1;

type Status = Schemas["Status"];

export class Cluster {
  #nodes: Node[];
  #leader?: Node;
  #status?: Status;
  #statusTime = 0;
  #retryTokenCount = BUDGET_CAPACITY;

  /** `onStatus` receives each status of a node of this cluster. */
  constructor(
    addresses: string[],
    private readonly credentials: Credentials,
    private readonly onStatus: (cluster: Cluster, status: Status) => void,
  ) {
    this.#nodes = addresses.map((address) => new Node(address, credentials));
  }

  get nodes(): readonly Node[] {
    return this.#nodes;
  }

  /** The slots in the last status. */
  get slots(): string {
    return this.#status?.slots ?? "";
  }

  /** Writes prefer the leader, and recalls of one slot one node, whose CPU caches then hold its data. */
  selectNode(slot: number, isWrite: boolean, previous?: Node): Node {
    if (isWrite && this.#leader && !this.#leader.isExcluded()) {
      return this.#leader;
    }
    const nodes = this.#nodes;
    const startIndex = (previous ? nodes.indexOf(previous) + 1 : slot) % nodes.length;
    const candidates = [...nodes.slice(startIndex), ...nodes.slice(0, startIndex)];
    return candidates.find((node) => !node.isExcluded()) ?? (candidates[0] as Node);
  }

  /** Sends the request once `node` is known to belong to this cluster. */
  async sendRequest<Result>(
    node: Node,
    path: string,
    body: string | undefined,
    deadline: number,
  ): Promise<Response<Result>> {
    if (this.#status && performance.now() > this.#statusTime + STATUS_LIFETIME_MS) {
      this.#statusTime = performance.now();
      node.verification = undefined;
    }
    node.verification ??= this.#verifyNode(node, deadline);
    try {
      await node.verification;
    } catch (error) {
      node.verification = undefined;
      if (error instanceof StatusRefusal) {
        return error.response;
      }
      throw error;
    }
    return node.sendRequest(path, body, deadline);
  }

  /** Adds the `addresses` of a redirect, which may name machines that replaced the known ones. */
  addNodes(addresses: string[]): void {
    const newAddresses = addresses.filter((address) => !this.#nodes.some((node) => node.address === address));
    this.#nodes.push(...newAddresses.map((address) => new Node(address, this.credentials)));
  }

  /** Makes the next request read the status again. */
  expireStatus(): void {
    this.#statusTime = Number.NEGATIVE_INFINITY;
  }

  recordRequest(): void {
    this.#retryTokenCount = Math.min(BUDGET_CAPACITY, this.#retryTokenCount + TOKENS_PER_REQUEST);
  }

  /** Limits retries to a fraction of the requests, so that they cannot multiply the load. */
  tryAcquireRetryToken(): boolean {
    const isAvailable = this.#retryTokenCount >= 1;
    this.#retryTokenCount -= Number(isAvailable);
    return isAvailable;
  }

  close(): void {
    for (const node of this.#nodes) {
      node.close();
    }
  }

  async #verifyNode(node: Node, deadline: number): Promise<void> {
    const response = await node.sendRequest<Status>("/v1/status", undefined, deadline);
    if (response.error) {
      throw new StatusRefusal(response);
    }
    const status = response.result;
    if (!status?.cluster_id || (this.#status && this.#status.cluster_id !== status.cluster_id)) {
      throw new TransportError(`${node.address} belongs to another cluster`);
    }
    this.#status = status;
    this.#statusTime = performance.now();
    const oldNodes = this.#nodes;
    this.#nodes = status.nodes.map(({ host, http_port }) => {
      const address = host.includes(":") ? `[${host}]:${http_port}` : `${host}:${http_port}`;
      return oldNodes.find((oldNode) => oldNode.address === address) ?? new Node(address, this.credentials);
    });
    this.#leader = this.#nodes[status.nodes.findIndex(({ id }) => id === status.leader)];
    for (const removedNode of oldNodes.filter((oldNode) => !this.#nodes.includes(oldNode))) {
      removedNode.close();
    }
    this.onStatus(this, status);
  }
}

class StatusRefusal extends Error {
  constructor(readonly response: Schemas["Error"]) {
    super(response.error.message);
  }
}
