import { endianness } from "node:os";
import { askAllClusters, listNames } from "./coverage.js";
import { type CredentialOptions, Credentials } from "./credentials.js";
import { RequestError } from "./errors.js";
import { type Call, Fleet } from "./fleet.js";
import { generateRequestId } from "./request-ids.js";
import { computeSlot, findHashTag } from "./slots.js";
import type { Memory, NamespacedMemory, Operation, Recall, Request, Schemas, WriteResult } from "./types.js";
import {
  fetchUsage,
  type NamespaceUsage,
  type Quota,
  type QuotaRequest,
  sendQuotaRequest,
  type UsageRequest,
} from "./usage.js";

/** Nodes keep the result of a request id for 10 minutes, so retries must end before then. */
const MAX_TIMEOUT_MS = 300_000;
const DEFAULT_RESULT_COUNT = 10;
const MAX_PAGE_SIZE = 1000;
const MAX_REQUEST_BYTES = 4 << 20;

export interface ClientOptions extends CredentialOptions {
  /** The time for a request with all its retries. The default is 10,000. */
  timeoutMs?: number;
}

/**
 * A client of a cluster or a fleet. Each method takes the body of its HTTP request, and rejects with `RequestError`.
 * A write's `request_id` is by default a new UUIDv7, and the write applies once however often it is retried.
 */
export class Client {
  readonly #fleet: Fleet;

  /** Each address is the `HOST:PORT` of an HTTP port. The first request learns the other nodes from one of them. */
  constructor(addresses: string | readonly string[], options: ClientOptions = {}) {
    const seeds = [addresses].flat();
    const { timeoutMs = 10_000 } = options;
    if (seeds.length === 0) {
      throw new TypeError("addresses must contain at least one HOST:PORT");
    }
    if (!(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new RangeError(`timeoutMs must be positive and at most ${MAX_TIMEOUT_MS}, got ${timeoutMs}`);
    }
    this.#fleet = new Fleet(seeds, new Credentials(options), timeoutMs);
  }

  /** Inserts or replaces a whole memory. */
  remember(request: Request<"RememberRequest">): Promise<WriteResult> {
    return this.#sendWrite("remember", request);
  }

  /** Replaces the given fields, or rejects with `NOT_FOUND`. */
  update(request: Request<"UpdateRequest">): Promise<WriteResult> {
    return this.#sendWrite("update", request);
  }

  /** Sets the TTL and keeps the version and `updated_at_ms`, or fails with `NOT_FOUND`. */
  refresh(request: Request<"RefreshRequest">): Promise<WriteResult> {
    return this.#sendWrite("refresh", request);
  }

  /** Deletes a memory. The result's `count` is 0 if it was absent. */
  forget(request: Request<"ForgetRequest">): Promise<WriteResult> {
    return this.#sendWrite("forget", request);
  }

  /** Deletes the memories that match `tags` and `filter`, or all of the namespace if the request has neither key. */
  async forgetAll(request: Request<"ForgetAllRequest">): Promise<WriteResult> {
    for (const name of ["tags", "filter"] as const) {
      if (name in request && request[name] === undefined) {
        throw new RequestError("INVALID_ARGUMENT", `${name} must not be undefined; omit it to delete all memories`);
      }
    }
    return this.#sendWrite("forget-all", request);
  }

  /** Applies up to 1,000 operations atomically. */
  writeBatch(request: Omit<Request<"BatchRequest">, "operations"> & { operations: Operation[] }): Promise<WriteResult> {
    return this.#sendWrite("batch", request);
  }

  async get(request: Request<"GetRequest">): Promise<Memory | undefined> {
    return (await this.#sendRequest<Recall>("get", request)).memories[0];
  }

  /** Returns one page, highest `order` first. */
  listMemories(request: Request<"ListRequest">): Promise<Recall> {
    return this.#sendRequest("list", request);
  }

  /** Returns the `k` best by the keywords of `query`, by cosine similarity to `vector`, or by both. */
  search(request: Request<"SearchRequest">): Promise<Recall> {
    return this.#sendRequest("search", request);
  }

  /** Returns the memories with the highest `updated_at_ms` in the namespaces of all clusters that start with `prefix`. */
  listPrefix(request: Omit<Request<"ListPrefixRequest">, "min_index">): Promise<NamespacedMemory[]> {
    return this.#recallPrefix("list-prefix", request, request.limit, compareTimes);
  }

  /** Like `search` by vector, over the namespaces of all clusters that start with `prefix`. */
  searchPrefix(request: Omit<Request<"SearchPrefixRequest">, "min_index">): Promise<NamespacedMemory[]> {
    return this.#recallPrefix("search-prefix", request, request.k, compareScores);
  }

  async countMemories(request: Request<"CountRequest">): Promise<number> {
    return (await this.#sendRequest<Schemas["Count"]>("count", request)).count;
  }

  /** Yields the namespaces that start with `prefix`, cluster by cluster, and in order within each. */
  listNamespaces(prefix = ""): AsyncGenerator<string> {
    return listNames(this.#fleet, prefix, (cursor) =>
      createCall("namespaces", { prefix, limit: MAX_PAGE_SIZE, cursor }),
    );
  }

  /** Returns the largest or the busiest namespaces of all clusters. The requests to a node that fails are omitted. */
  fetchUsage(request: UsageRequest = {}): Promise<NamespaceUsage[]> {
    return fetchUsage(this.#fleet, request);
  }

  /** Changes a quota in all clusters, and returns all quotas. Like `listQuotas`, it needs an operator token. */
  async changeQuota(request: QuotaRequest): Promise<Quota[]> {
    return sendQuotaRequest(this.#fleet, encodeBody(request));
  }

  listQuotas(): Promise<Quota[]> {
    return sendQuotaRequest(this.#fleet);
  }

  /** Closes the idle connections. They do not keep the process alive, and a later request opens a new one. */
  close(): void {
    this.#fleet.close();
  }

  async #recallPrefix(
    name: string,
    request: { prefix: string },
    limit: number | undefined,
    compareRanks: (first: NamespacedMemory, second: NamespacedMemory) => number,
  ): Promise<NamespacedMemory[]> {
    const call = createCall(name, request);
    const recalls = findHashTag(request.prefix)
      ? [await this.#fleet.executeCall<Schemas["PrefixRecall"]>(call)]
      : await askAllClusters<Schemas["PrefixRecall"]>(this.#fleet, request.prefix, call);
    // The sort is stable, so the ties of one namespace keep their order.
    return recalls
      .flatMap((recall) => recall.memories)
      .sort((first, second) => compareRanks(first, second) || compareNamespaces(first, second))
      .slice(0, limit ?? DEFAULT_RESULT_COUNT);
  }

  #sendWrite(name: string, request: { request_id?: string }): Promise<WriteResult> {
    return this.#sendRequest(name, { ...request, request_id: request.request_id ?? generateRequestId() });
  }

  async #sendRequest<Result>(name: string, request: Record<string, unknown>): Promise<Result> {
    return this.#fleet.executeCall(createCall(name, request));
  }
}

function createCall(name: string, request: Record<string, unknown>): Call {
  const slot = computeSlot(String(request.namespace ?? request.prefix));
  return { path: `/v1/${name}`, body: encodeBody(request), slot, requestId: request.request_id as string | undefined };
}

function compareTimes(first: NamespacedMemory, second: NamespacedMemory): number {
  return second.updated_at_ms - first.updated_at_ms || second.version - first.version;
}

function compareScores(first: NamespacedMemory, second: NamespacedMemory): number {
  return (second.score ?? 0) - (first.score ?? 0);
}

function compareNamespaces(first: NamespacedMemory, second: NamespacedMemory): number {
  return Buffer.compare(Buffer.from(first.namespace), Buffer.from(second.namespace));
}

function encodeBody(request: Record<string, unknown>): string {
  checkValue(request.filter ?? null, "filter");
  const operations = Array.isArray(request.operations) ? request.operations.map(convertFields) : request.operations;
  const body = JSON.stringify(convertFields({ ...request, operations }));
  // A node may close the connection instead of answering, which would cause retries.
  if (Buffer.byteLength(body) > MAX_REQUEST_BYTES) {
    throw new RequestError("TOO_LARGE", `a request must have at most ${MAX_REQUEST_BYTES} bytes`);
  }
  return body;
}

function convertFields(fields: Record<string, unknown>): Record<string, unknown> {
  for (const [name, value] of Object.entries(fields)) {
    // The node would read the null of `JSON.stringify` as an absent field, such as a permanent memory.
    if (typeof value === "number") {
      checkValue(value, name);
    }
  }
  const { vector } = fields;
  // The node explains any other value.
  const isNumeric = ArrayBuffer.isView(vector) || (Array.isArray(vector) && vector.every(Number.isFinite));
  return isNumeric ? { ...fields, vector: encodeVector(vector as number[]) } : fields;
}

/** Returns the base64 of little-endian float32, which is a quarter of the decimal text and much faster to write. */
function encodeVector(vector: ArrayLike<number>): string {
  const bytes = Buffer.from(new Float32Array(vector).buffer);
  return (endianness() === "LE" ? bytes : bytes.swap32()).toString("base64");
}

/** `JSON.stringify` would drop an undefined condition, which widens a filter, and turn NaN into null. */
function checkValue(value: unknown, path: string): void {
  if (value === undefined || (typeof value === "number" && !Number.isFinite(value))) {
    throw new RequestError("INVALID_ARGUMENT", `${path} must not be ${value}`);
  }
  if (typeof value === "object" && value !== null) {
    for (const [key, member] of Object.entries(value)) {
      checkValue(member, `${path}.${key}`);
    }
  }
}
