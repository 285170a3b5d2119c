/** The vector store on a real fleet, by itself and under mem0. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client } from "relaymem";
import { RelaymemVectorStore, registerRelaymem } from "relaymem/mem0";
import { ADDRESS, createRandom, createVector, startModelEndpoint } from "./support.mjs";

process.env.MEM0_TELEMETRY = "false";
process.env.MEM0_DIR = mkdtempSync(join(tmpdir(), "relaymem-"));
after(() => rmSync(process.env.MEM0_DIR, { recursive: true }));
const { Memory, MemoryVectorStore, VectorStoreFactory } = await import("mem0ai/oss");
registerRelaymem(VectorStoreFactory);

const client = new Client(ADDRESS, { timeoutMs: 60_000 });

/** The filters and scores of mem0's own store, without its database. */
const reference = MemoryVectorStore.prototype;

async function listNamespaces(prefix) {
  const names = [];
  for await (const name of client.listNamespaces(prefix)) {
    names.push(name.slice(prefix.length));
  }
  return names.sort();
}

function listIds(results) {
  return results.map(({ id }) => id);
}

for (const seed of [1234567, 7654321]) {
  test(`random operations have the results of mem0's own filters and scores, seed ${seed}`, async () => {
    const random = createRandom(seed);
    const pick = (...choices) => choices[Math.floor(random() * choices.length)];
    const drawVector = () => createVector().map(() => random() - 0.5);
    const drawScopes = () => ({
      ...pick({}, { user_id: pick("ann", "a/{b}", "é".repeat(200)) }, { user_id: "ann" }),
      ...pick({}, { agent_id: pick("ann", "bot") }),
      ...pick({}, {}, { run_id: "r1" }),
    });
    const drawCondition = () =>
      pick(
        { rank: { [pick("eq", "ne", "gt", "gte", "lt", "lte")]: pick(1, 9, 10) } },
        { "a/~": pick("Tea", null, "*", ["Tea", true], { ne: "Tea" }, { in: [] }, { nin: ["Tea", null] }) },
        { [pick("data", "a/~")]: pick({ contains: "Te" }, { icontains: "TEA" }, "Tea") },
      );
    const drawGroup = () => ({
      [pick("$or", "$not", "AND")]: [drawCondition(), pick(drawCondition, drawCondition, drawGroup)()],
    });
    const prefix = `${randomUUID()}/`;
    const store = new RelaymemVectorStore({ client, prefix });
    const rows = new Map();

    for (let step = 0; step < 250; step++) {
      const id = `m${Math.floor(random() * 60)}`;
      const content = {
        data: pick("Tea", "green tea", "Train"),
        rank: pick(1, 9, 10),
        ...pick({}, { "a/~": pick("Tea", null, true) }),
      };
      const payload = { ...drawScopes(), ...content, padding: "x".repeat(pick(0, 0, 0, 0, 20_000)) };
      const vector = drawVector();
      const operation = pick("insert", "insert", "insert", "update", "delete");
      await (operation === "insert" ? store.insert([vector], [id], [payload]) : store[operation](id, vector, payload));
      if (operation === "delete") {
        rows.delete(id);
      } else if (operation === "insert" || rows.has(id)) {
        rows.set(id, { id, vector, payload });
      }

      const filters = { ...drawScopes(), ...pick(() => ({}), drawCondition, drawGroup)() };
      const query = drawVector();
      const matches = [...rows.values()].filter((row) => reference.filterVector(row, filters));
      matches.sort((a, b) => reference.cosineSimilarity(query, b.vector) - reference.cosineSimilarity(query, a.vector));
      const message = JSON.stringify(filters);
      assert.deepEqual(await store.get(id), rows.has(id) ? { id, payload: rows.get(id).payload } : null);
      assert.deepEqual(listIds(await store.search(query, 3, filters)), listIds(matches).slice(0, 3), message);
      assert.deepEqual(listIds((await store.list(filters))[0]).sort(), listIds(matches).sort(), message);
    }

    await Promise.all([...rows.keys()].map((id) => store.delete(id)));
    assert.deepEqual(await listNamespaces(prefix), []);
  });
}

test("a search and a list reach beyond 1,000 memories", async () => {
  const store = new RelaymemVectorStore({ client, prefix: randomUUID() });
  const ids = Array.from({ length: 1300 }, (_, index) => `m${index}.`);
  const vectors = ids.map((_, index) => createVector(Math.cos(0.1 + index / 450), Math.sin(0.1 + index / 450)));
  await store.insert(
    vectors,
    ids,
    ids.map((data) => ({ user_id: "ann", data })),
  );

  assert.deepEqual(listIds(await store.search(createVector(1), 1200, { user_id: "ann" })), ids.slice(0, 1200));
  assert.deepEqual(listIds(await store.search(createVector(1), 1, { user_id: "ann", data: { contains: "1299" } })), [
    "m1299.",
  ]);
  assert.equal((await store.list({ user_id: "ann" }, 10_000))[1], 1300);
});

test("mem0 keeps one namespace for each user, and finds memories by id", async (context) => {
  const prefix = `${randomUUID()}/`;
  const facts = ["Alice Smith is allergic to peanuts", "Alice Smith lives in New York"];
  const config = { baseURL: await startModelEndpoint(context, facts), apiKey: "unused", model: "test" };
  const memory = new Memory({
    vectorStore: { provider: "relaymem", config: { client, prefix, dimension: 64 } },
    embedder: { provider: "openai", config },
    llm: { provider: "openai", config },
    disableHistory: true,
  });
  const listTexts = async (result) => (await result).results.map((item) => item.memory).sort();

  const { results } = await memory.add("About me", { userId: "alice", agentId: "bot", metadata: { topic: "profile" } });
  await memory.add("Fond of jazz", { userId: "bob", agentId: "bot", infer: false });
  await memory.update(results[1].id, "Alice Smith lives in Paris");

  assert.deepEqual(await listNamespaces(`${prefix}memories/memories/`), ["user_id/alice/", "user_id/bob/"]);
  assert.deepEqual(await listNamespaces(`${prefix}memories_entities/memories/`), ["user_id/alice/"]);
  assert.equal((await memory.get(results[1].id)).memory, "Alice Smith lives in Paris");
  const filters = { user_id: "alice", OR: [{ topic: { icontains: "PROF" } }, { topic: "other" }] };
  assert.equal((await memory.search("allergic to peanuts", { filters, topK: 300 })).results[0].memory, facts[0]);
  assert.equal((await listTexts(memory.getAll({ filters: { agent_id: "bot" } }))).length, 3);

  await memory.deleteAll({ userId: "alice" });
  assert.deepEqual(await listTexts(memory.getAll({ filters: { agent_id: "bot" } })), ["Fond of jazz"]);
  await memory.reset();
  assert.deepEqual(await listNamespaces(prefix), []);
});

test("keywords decide between memories whose vectors are equal", async (context) => {
  const prefix = `${randomUUID()}/`;
  const config = { baseURL: await startModelEndpoint(context), apiKey: "unused", model: "test" };
  const memory = new Memory({
    vectorStore: { provider: "relaymem", config: { client, prefix, dimension: 64 } },
    embedder: { provider: "openai", config },
    llm: { provider: "openai", config },
    disableHistory: true,
  });
  const store = new RelaymemVectorStore({ client, prefix });
  // The embedding counts letters, so it cannot tell these apart.
  const texts = ["keeps lemons", "keeps melons"];
  for (const text of texts) {
    await memory.add(text, { userId: "ann", infer: false });
  }

  for (const text of texts) {
    const { results } = await memory.search(text, { filters: { user_id: "ann" } });
    assert.equal(results[0].memory, text);
    assert.ok(results[0].score > results[1].score + 0.1, JSON.stringify(results));
  }
  assert.equal((await store.keywordSearch("keep", 5, { user_id: "ann", data: { contains: "mel" } })).length, 1);
  assert.deepEqual(await store.keywordSearch("lemon", 5, { user_id: "bob" }), []);
  assert.deepEqual(await store.keywordSearch(" ", 5, { user_id: "ann" }), []);
});
