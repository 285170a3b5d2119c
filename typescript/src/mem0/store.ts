/** A vector store for mem0 that keeps one namespace for each user. */

import { Client } from "../client.js";
import type { Filter, Memory } from "../types.js";
import { Directory, encodeLabel } from "./directory.js";
import { type Payload, PayloadFilter } from "./filters.js";
import { iterateMemories, MAX_PAGE_SIZE } from "./paging.js";

const MAX_METADATA_BYTES = 16 << 10;
const MAX_CONCURRENCY = 32;

/**
 * mem0 expects BM25 sums, and a node divides them by the highest possible one. That is 2.2 times the sum of the terms' inverse
 * document frequencies, for which this assumes that one memory in 80 has each term.
 */
const MAX_BM25_PER_TERM = 2.2 * 4;

/** Marks a memory whose text is the JSON of its whole payload. Otherwise the text is `data`, and the rest metadata. */
const JSON_TAG = "json";

type SearchTarget = { vector: number[] } | { query: string };

export interface RelaymemStoreConfig {
  client: Client;
  /** The default is `memories`. */
  collectionName?: string;
  /** The start of all namespaces of the store. The default is `mem0/`. */
  prefix?: string;
}

export interface VectorStoreResult {
  id: string;
  payload: Payload;
  score?: number;
}

/** Adds the provider `relaymem` to mem0's `VectorStoreFactory`, which has no registry of its own. */
export function registerRelaymem(factory: { create(provider: string, config: Payload): unknown }): void {
  const createBuiltInStore = factory.create.bind(factory);
  factory.create = (provider, config) =>
    provider.toLowerCase() === "relaymem"
      ? new RelaymemVectorStore(config as RelaymemStoreConfig)
      : createBuiltInStore(provider, config);
}

/** Implements mem0's `VectorStore`. */
export class RelaymemVectorStore {
  readonly #client: Client;
  readonly #prefix: string;
  readonly #directory: Directory;
  #telemetryId = "anonymous";

  constructor({ client, collectionName = "memories", prefix = "mem0/" }: RelaymemStoreConfig) {
    if (!(client instanceof Client)) {
      throw new TypeError("vectorStore.config.client must be a relaymem Client");
    }
    this.#client = client;
    // Without a `collectionName` beside `client`, mem0 derives the name of its entity collection from `undefined`.
    this.#prefix = `${prefix}${encodeLabel(collectionName.replace(/^undefined_entities$/, "memories_entities"))}/`;
    this.#directory = new Directory(client, this.#prefix);
  }

  async initialize(): Promise<void> {}

  async insert(vectors: number[][], ids: string[], payloads: Payload[]): Promise<void> {
    const lastIndexes = new Map(ids.map((id, index) => [id, index]));
    await mapConcurrently([...lastIndexes], ([id, index]) =>
      this.#storeMemory(id, vectors[index], payloads[index] ?? {}, { mustExist: false }),
    );
  }

  /** Replaces a memory. It has no effect on an absent one. */
  update(id: string, vector: number[], payload: Payload): Promise<void> {
    return this.#storeMemory(id, vector, payload, { mustExist: true });
  }

  async get(id: string): Promise<VectorStoreResult | null> {
    const location = await this.#directory.findLocation(id);
    const memory = location && (await this.#client.get({ namespace: location.namespace, id }));
    return memory ? decodeMemory(memory) : null;
  }

  async delete(id: string): Promise<void> {
    const location = await this.#directory.findLocation(id);
    if (location) {
      await this.#forgetInOrder(id, [location.namespace, ...location.linkNamespaces]);
      await this.#directory.removeIdEntry(id);
    }
  }

  search(query: number[], topK = 10, filters: Payload = {}): Promise<VectorStoreResult[]> {
    return this.#searchNamespaces({ vector: query }, topK, filters);
  }

  /** Ranks by BM25 within each namespace, among its best 1,000. */
  async keywordSearch(query: string, topK = 10, filters: Payload = {}): Promise<VectorStoreResult[]> {
    const termCount = new Set(query.match(/\S+/g)).size;
    const results = termCount > 0 ? await this.#searchNamespaces({ query }, topK, filters) : [];
    return results.map((result) => ({ ...result, score: (result.score ?? 0) * termCount * MAX_BM25_PER_TERM }));
  }

  /** Returns up to `topK` matches, the newest of each namespace first, and their number. */
  async list(filters: Payload = {}, topK = 100): Promise<[VectorStoreResult[], number]> {
    const filter = new PayloadFilter(filters);
    const results: VectorStoreResult[] = [];
    for (const namespace of topK > 0 ? await this.#directory.listNamespaces(filters) : []) {
      const request = { namespace, filter: createPreselection(filter), limit: Math.min(topK, MAX_PAGE_SIZE) };
      for await (const memory of iterateMemories(this.#client, request)) {
        const result = decodeMemory(memory);
        if (filter.matchesPayload(result.payload) && results.push(result) >= topK) {
          return [results, results.length];
        }
      }
    }
    return [results, results.length];
  }

  async deleteCol(): Promise<void> {
    // The memories go before the entries that locate them.
    for (const prefix of [`${this.#prefix}memories/`, this.#prefix]) {
      const namespaces = [];
      for await (const namespace of this.#client.listNamespaces(prefix)) {
        namespaces.push(namespace);
      }
      await mapConcurrently(namespaces, (namespace) => this.#client.forgetAll({ namespace }));
    }
  }

  /** mem0 uses this id only for its telemetry, so it is not stored. */
  async getUserId(): Promise<string> {
    return this.#telemetryId;
  }

  async setUserId(userId: string): Promise<void> {
    this.#telemetryId = userId;
  }

  async #storeMemory(
    id: string,
    vector: number[] | undefined,
    payload: Payload,
    { mustExist }: { mustExist: boolean },
  ) {
    const location = this.#directory.computeLocation(payload);
    const previous = await this.#directory.findLocation(id);
    const request = { namespace: location.namespace, id, vector, ...encodePayload(payload) };
    if (mustExist && JSON.stringify(previous) === JSON.stringify(location)) {
      // Unlike `remember`, this cannot bring back a memory that a concurrent call has deleted.
      await this.#client
        .update(request)
        .catch((error) => (error.code === "NOT_FOUND" ? undefined : Promise.reject(error)));
    } else if (previous || !mustExist) {
      await this.#directory.addEntries(id, location);
      await this.#client.remember(request);
      const usedNamespaces = [location.namespace, ...location.linkNamespaces];
      const oldNamespaces = previous ? [previous.namespace, ...previous.linkNamespaces] : [];
      await this.#forgetInOrder(
        id,
        oldNamespaces.filter((namespace) => !usedNamespaces.includes(namespace)),
      );
    }
  }

  async #forgetInOrder(id: string, namespaces: string[]): Promise<void> {
    for (const namespace of namespaces) {
      await this.#client.forget({ namespace, id });
    }
  }

  async #searchNamespaces(target: SearchTarget, topK: number, filters: Payload): Promise<VectorStoreResult[]> {
    const filter = new PayloadFilter(filters);
    const namespaces = topK > 0 ? await this.#directory.listNamespaces(filters) : [];
    let best: VectorStoreResult[] = [];
    await mapConcurrently(namespaces, async (namespace) => {
      const matches = await this.#searchNamespace(namespace, target, topK, filter);
      best = selectNearest([...best, ...matches], topK);
    });
    return best;
  }

  async #searchNamespace(namespace: string, target: SearchTarget, topK: number, filter: PayloadFilter) {
    const request = { namespace, filter: createPreselection(filter) };
    for (let k = Math.min(topK, MAX_PAGE_SIZE); ; k = Math.min(4 * k, MAX_PAGE_SIZE)) {
      const { memories } = await this.#client.search({ ...request, ...target, k });
      const matches = memories.map(decodeMemory).filter(({ payload }) => filter.matchesPayload(payload));
      if (matches.length >= topK || memories.length < k) {
        return matches;
      }
      if (k === MAX_PAGE_SIZE) {
        return "vector" in target ? this.#scanNamespace(namespace, target.vector, topK, filter) : matches;
      }
    }
  }

  /** The cluster returns no memories beyond the nearest 1,000, so the client computes the scores. */
  async #scanNamespace(namespace: string, vector: number[], topK: number, filter: PayloadFilter) {
    const request = { namespace, filter: createPreselection(filter), with_vector: true };
    let best: VectorStoreResult[] = [];
    for await (const memory of iterateMemories(this.#client, request)) {
      const result = decodeMemory({ ...memory, score: computeSimilarity(vector, memory.vector ?? []) });
      if (filter.matchesPayload(result.payload) && best.push(result) > 2 * topK) {
        best = selectNearest(best, topK);
      }
    }
    return best;
  }
}

function encodePayload(payload: Payload): { text: string; metadata: Payload; tags: string[] } {
  const { data, ...metadata } = payload;
  return typeof data === "string" && Buffer.byteLength(JSON.stringify(metadata)) <= MAX_METADATA_BYTES
    ? { text: data, metadata, tags: [] }
    : { text: JSON.stringify(payload), metadata: {}, tags: [JSON_TAG] };
}

function decodeMemory({ id, text, metadata, tags, score }: Memory): VectorStoreResult {
  const payload = tags.includes(JSON_TAG) ? JSON.parse(text) : { ...metadata, data: text };
  return score === null ? { id, payload } : { id, payload, score };
}

function createPreselection(filter: PayloadFilter): Filter | undefined {
  const filters = filter.createPreselection();
  return filters.length > 0 ? { or: [{ tags: { all: [JSON_TAG] } }, { and: filters }] } : undefined;
}

function selectNearest(results: VectorStoreResult[], count: number): VectorStoreResult[] {
  return results.sort((first, second) => (second.score ?? 0) - (first.score ?? 0)).slice(0, count);
}

function computeSimilarity(first: number[], second: number[]): number {
  const product = first.reduce((sum, component, index) => sum + component * (second[index] ?? 0), 0);
  return product / (Math.hypot(...first) * Math.hypot(...second));
}

async function mapConcurrently<Item>(items: Item[], processItem: (item: Item) => Promise<unknown>): Promise<void> {
  const remainingItems = items.values();
  const drainItems = async () => {
    for (const item of remainingItems) {
      await processItem(item);
    }
  };
  await Promise.all(Array.from({ length: Math.min(MAX_CONCURRENCY, items.length) }, drainItems));
}
