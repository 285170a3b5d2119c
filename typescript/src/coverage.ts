/** Asks several clusters so that each hash slot is covered exactly once, even if slots move meanwhile. */

import type { Cluster } from "./cluster.js";
import { RequestError } from "./errors.js";
import type { Call, Fleet } from "./fleet.js";
import { computeSlot, listPrefixSlots, SLOT_COUNT } from "./slots.js";
import type { Schemas } from "./types.js";

const MAX_ROUND_COUNT = 20;

/** Returns the result of each cluster for a `call` over a prefix without a hash tag. */
export async function askAllClusters<Result extends { slots?: string }>(
  fleet: Fleet,
  prefix: string,
  call: Call,
): Promise<Result[]> {
  for (let round = 0; round < MAX_ROUND_COUNT; round++) {
    const clusters = await fleet.discoverOwners(prefix, listPrefixSlots(prefix));
    const answers = await Promise.all(clusters.map((cluster) => fleet.askCluster<Result>(cluster, call)));
    const coverCounts = new Uint8Array(SLOT_COUNT);
    for (const [, slots] of answers) {
      for (const slot of slots) {
        coverCounts[slot] = (coverCounts[slot] as number) + 1;
      }
    }
    if (coverCounts.every((count) => count === 1)) {
      return answers.map(([result]) => result);
    }
  }
  throw createCoverageError();
}

/** Yields the names cluster by cluster. A slot that has moved continues at its cursor on the new owner. */
export async function* listNames(
  fleet: Fleet,
  prefix: string,
  createCall: (cursor: string | null) => Call,
): AsyncGenerator<string> {
  const remainders = [{ slots: listPrefixSlots(prefix), cursor: null as string | null }];
  let emptyRoundCount = 0;
  for (let remainder = remainders.pop(); remainder; remainder = remainders.pop()) {
    const { slots, cursor } = remainder;
    const [cluster] = await fleet.discoverOwners(prefix, slots.slice(0, 1));
    const [page, pageSlots] = await fleet.askCluster<Schemas["NamespacePage"]>(cluster as Cluster, createCall(cursor));
    const pageSlotSet = new Set(pageSlots);
    const covered = new Set(slots.filter((slot) => pageSlotSet.has(slot)));
    emptyRoundCount = covered.size > 0 ? 0 : emptyRoundCount + 1;
    if (emptyRoundCount === MAX_ROUND_COUNT) {
      throw createCoverageError();
    }
    if (covered.size < slots.length) {
      remainders.push({ slots: slots.filter((slot) => !covered.has(slot)), cursor });
    }
    if (covered.size > 0 && page.cursor !== null) {
      remainders.push({ slots: [...covered], cursor: page.cursor });
    }
    yield* page.namespaces.filter((name) => covered.has(computeSlot(name)));
  }
}

function createCoverageError(): RequestError {
  const message = `the clusters did not serve each hash slot once in ${MAX_ROUND_COUNT} attempts`;
  return new RequestError("REPLICA_BEHIND", message);
}
