/** A running client follows slots between two scripted clusters. The first has the slots below `boundary`. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "relaymem";
import { computeSlot, SLOT_COUNT } from "../dist/slots.js";
import { startServer } from "./support.mjs";

const NAMES = Array.from({ length: 40 }, (_, index) => `u${10 + index}`);
const PAGE_SIZE = 4;

async function startFleet(context) {
  const fleet = { boundary: SLOT_COUNT, servers: [], afterListing: () => {} };
  fleet.findOwner = (name) => Number(computeSlot(name) >= fleet.boundary);
  const createResponse = (index, path, body) => {
    const [first, last] = index === 0 ? [0, fleet.boundary - 1] : [fleet.boundary, SLOT_COUNT - 1];
    const slots = first <= last ? `${first}-${last}` : "";
    const names = NAMES.filter((name) => fleet.findOwner(name) === index && name > (body?.cursor ?? ""));
    if (!body) {
      const nodes = [{ id: 1, host: "127.0.0.1", http_port: fleet.servers[index].port }];
      return [200, { cluster: `c${index}`, cluster_id: `id${index}`, slots, leader: 1, nodes }];
    }
    if (body.prefix !== undefined) {
      fleet.afterListing();
      const cursor = names.length > PAGE_SIZE ? names[PAGE_SIZE - 1] : null;
      const memories = names.map((namespace) => ({ namespace, updated_at_ms: 1, version: 1 }));
      return [
        200,
        { slots, ...(path === "/v1/namespaces" ? { cursor, namespaces: names.slice(0, PAGE_SIZE) } : { memories }) },
      ];
    }
    const owner = fleet.findOwner(body.namespace);
    const addresses = [`127.0.0.1:${fleet.servers[owner].port}`];
    return owner === index
      ? [200, { index, count: index }]
      : [421, { error: { code: "WRONG_CLUSTER", message: "", cluster: `c${owner}`, addresses } }];
  };
  for (const index of [0, 1]) {
    fleet.servers.push(await startServer(context, (request, body) => createResponse(index, request.url, body)));
  }
  fleet.client = new Client(`127.0.0.1:${fleet.servers[0].port}`, { timeoutMs: 60_000 });
  return fleet;
}

async function assertOwnersAnswer({ client, findOwner }) {
  for (const namespace of NAMES) {
    assert.equal((await client.forget({ namespace, id: "m1" })).index, findOwner(namespace));
  }
}

async function assertListingsAreComplete({ client }) {
  const names = [];
  for await (const name of client.listNamespaces()) {
    names.push(name);
  }
  assert.deepEqual(names.sort(), NAMES);
  const memories = await client.listPrefix({ prefix: "", limit: 100 });
  assert.deepEqual(
    memories.map(({ namespace }) => namespace),
    NAMES,
  );
}

for (const assertAnswers of [assertOwnersAnswer, assertListingsAreComplete]) {
  test(`${assertAnswers.name} holds after each move, and after the first cluster is removed`, async (context) => {
    const fleet = await startFleet(context);
    for (const boundary of [SLOT_COUNT, 8000, SLOT_COUNT, 12_000]) {
      fleet.boundary = boundary;
      await assertAnswers(fleet);
    }

    fleet.boundary = 0;
    fleet.servers[0].stop();

    await assertAnswers(fleet);
  });
}

test("listings have each namespace once while slots move", async (context) => {
  const fleet = await startFleet(context);
  let pageCount = 0;
  fleet.afterListing = () => {
    if (++pageCount % 3 === 0 && pageCount < 90) {
      fleet.boundary = (pageCount * 5003) % SLOT_COUNT;
    }
  };

  while (pageCount < 90) {
    await assertListingsAreComplete(fleet);
  }
});
