/** The operations on a real fleet. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Client, generateRequestId } from "relaymem";
import { computeSlot } from "../dist/slots.js";
import { ADDRESS, createVector } from "./support.mjs";

const client = new Client(ADDRESS, { timeoutMs: 60_000 });

async function collectNamespaces(prefix) {
  const names = [];
  for await (const name of new Client(ADDRESS, { timeoutMs: 60_000 }).listNamespaces(prefix)) {
    names.push(name);
  }
  return names.sort();
}

test("a memory comes back unchanged from a write and from a batch", async () => {
  const namespace = `usér ${randomUUID()}`;
  const fields = { text: "茶\r\n\0🍵", tags: ["a b", "é"], metadata: { ü: [null, 0.1] } };
  const vector = Float32Array.from(createVector(0.5, -2));
  await client.remember({ namespace, id: "m1", vector, ...fields });
  await client.writeBatch({ namespace, operations: [{ op: "remember", id: "m2", vector, ...fields }] });

  for (const id of ["m1", "m2"]) {
    const memory = await client.get({ namespace, id, with_vector: true });
    assert.deepEqual(memory, { ...memory, ...fields, id, vector: [...vector] });
  }
  assert.equal((await client.forget({ namespace, id: "m1" })).count, 1);
  assert.equal(await client.get({ namespace, id: "m1" }), undefined);
  assert.equal((await client.forgetAll({ namespace })).count, 1);
});

test("a repeated request id returns the first result", async () => {
  const request = { namespace: randomUUID(), id: "m1", text: "", if_version: 0, request_id: generateRequestId() };
  const result = await client.remember(request);

  assert.deepEqual(await client.remember(request), result);
  await assert.rejects(client.remember({ ...request, request_id: undefined }), { code: "VERSION_MISMATCH" });
});

test("a value that JSON would drop or change is refused", async () => {
  const namespace = randomUUID();
  await client.remember({ namespace, id: "m1", text: "", metadata: { kind: "a" } });

  for (const request of [
    () => client.forgetAll({ namespace, filter: undefined }),
    () => client.forgetAll({ namespace, tags: undefined }),
    () => client.forgetAll({ namespace, filter: { metadata: { kind: "a", owner: undefined } } }),
    () => client.remember({ namespace, id: "m2", text: "", ttl_ms: Number.NaN }),
    () => client.writeBatch({ namespace, operations: [{ op: "forget", id: "m1", if_version: Number.NaN }] }),
  ]) {
    await assert.rejects(request, { code: "INVALID_ARGUMENT" });
  }
  await assert.rejects(client.remember({ namespace, id: "m2", text: "x".repeat(2e7) }), { code: "TOO_LARGE" });
  assert.equal(await client.countMemories({ namespace }), 1);
});

test("a new client lists the namespaces of all clusters", async () => {
  const prefix = randomUUID();
  const names = Array.from({ length: 2200 }, (_, index) => `${prefix}/${index}`).concat(`${prefix}{a}1`);
  await Promise.all(names.map((namespace) => client.remember({ namespace, id: "m1", text: "" })));

  assert.deepEqual(await collectNamespaces(prefix), names.sort());
  assert.deepEqual(await collectNamespaces(`${prefix}{a}`), [`${prefix}{a}1`]);
});

test("slots are those of the nodes", async () => {
  let redirectCount = 0;
  for (const namespace of ["a", "x{a}{b}", "{}a", "{}{a}", "}{a", "{{a}}", "茶1", "{é}", "{a\n}", "a{"]) {
    const response = await fetch(`http://${ADDRESS}/v1/count`, { method: "POST", body: JSON.stringify({ namespace }) });
    const { error } = await response.json();
    redirectCount += Number(Boolean(error));
    assert.ok(error ? computeSlot(namespace) === error.slot : computeSlot(namespace) < 8192, namespace);
  }
  assert.ok(redirectCount >= 2);
});

test("prefix recalls merge the namespaces of all clusters", async () => {
  const prefix = `${randomUUID()}/`;
  const names = Array.from({ length: 20 }, (_, index) => `${prefix}${10 + index}`);
  for (const [index, namespace] of [...names, `{${prefix}}1`].entries()) {
    const fields = { vector: createVector(1, index >> 1), updated_at_ms: 2e12 - index };
    await client.remember({ namespace, id: "m", text: "", ...fields });
  }
  const listNames = (memories) => memories.map((memory) => memory.namespace);

  assert.deepEqual(listNames(await client.searchPrefix({ prefix, vector: createVector(1), k: 7 })), names.slice(0, 7));
  assert.deepEqual(listNames(await client.listPrefix({ prefix })), names.slice(0, 10));
  assert.deepEqual(listNames(await client.listPrefix({ prefix: `{${prefix}}` })), [`{${prefix}}1`]);
});

test("a query ranks by keywords, alone or with a vector", async () => {
  const namespace = randomUUID();
  await client.remember({ namespace, id: "m1", text: "Order ORD-48213 is waiting", vector: createVector(0, 1) });
  await client.remember({ namespace, id: "m2", text: "Order ORD-51877 was cancelled", vector: createVector(1) });
  const searchIds = async (request) => (await client.search({ namespace, ...request })).memories.map(({ id }) => id);

  assert.deepEqual(await searchIds({ query: "waits" }), ["m1"]);
  assert.deepEqual(await searchIds({ query: "order ORD-48213", vector: createVector(1) }), ["m1", "m2"]);
});

test("a quota and a usage report cover all clusters", async () => {
  const prefix = `${randomUUID()}/`;
  const names = Array.from({ length: 8 }, (_, index) => prefix + index);
  for (const [index, namespace] of names.entries()) {
    await client.remember({ namespace, id: "m1", text: "x".repeat(700 - 100 * index) });
  }
  const listLimits = (quotas) => quotas.filter((quota) => quota.prefix === prefix).map((quota) => quota.max_bytes);

  assert.deepEqual(listLimits(await client.changeQuota({ prefix, max_bytes: 1000 })), [1000]);

  assert.deepEqual(listLimits(await client.listQuotas()), [1000]);
  for (const namespace of names) {
    await assert.rejects(client.remember({ namespace, id: "m2", text: "x".repeat(1000) }), { code: "QUOTA_EXCEEDED" });
  }
  const largest = await client.fetchUsage({ prefix, limit: 6 });
  assert.deepEqual(
    largest.map(({ namespace }) => namespace),
    names.slice(0, 6),
  );
  assert.ok((await client.fetchUsage({ prefix, by: "requests" })).every(({ requests }) => requests > 0));
  assert.deepEqual(listLimits(await client.changeQuota({ prefix, remove: true })), []);
});
