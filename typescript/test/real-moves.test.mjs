/** Moves the first cluster's slots to the second one and back. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "relaymem";
import { ADDRESS } from "./support.mjs";

async function fetchJson(address, path, body) {
  const response = await fetch(`http://${address}${path}`, body && { method: "POST", body: JSON.stringify(body) });
  return response.json();
}

async function moveFirstHalf(sourceAddress, targetName) {
  const reply = await fetchJson(sourceAddress, "/v1/slots/move", { slots: [[0, 8191]], to: targetName });
  assert.equal(reply.error, undefined);
  while ((await fetchJson(sourceAddress, "/v1/slots")).ranges[0].state !== "absent") {
    await sleep(20);
  }
}

test("writes apply once and prefix recalls stay whole while slots move", { timeout: 120_000 }, async () => {
  const client = new Client(ADDRESS, { timeoutMs: 60_000 });
  const prefix = `${randomUUID()}/`;
  // The first hash tag belongs to the first cluster, and the other to the second.
  const namespaces = [`${prefix}{b}`, `${prefix}{foo}`];
  const requests = namespaces.map((namespace) => ({ namespace, id: "m", text: "", request_id: randomUUID() }));
  const firstResults = await Promise.all(requests.map((request) => client.remember(request)));
  const versions = firstResults.map(({ index }) => index);

  const runRound = async () => {
    for (const [index, namespace] of namespaces.entries()) {
      versions[index] = (await client.update({ namespace, id: "m", text: "t", if_version: versions[index] })).index;
      await client.refresh({ namespace, id: "m", ttl_ms: 600_000 });
      assert.equal((await client.get({ namespace, id: "m" })).version, versions[index]);
    }
    const listed = await client.listPrefix({ prefix });
    assert.deepEqual(listed.map(({ namespace }) => namespace).sort(), namespaces);
  };

  const secondAddress = process.env.RELAYMEM_TEST_SECOND_HTTP_ADDRESS;
  for (const [sourceAddress, targetName] of [
    [ADDRESS, "c2"],
    [secondAddress, "c1"],
  ]) {
    let isMoving = true;
    const move = moveFirstHalf(sourceAddress, targetName).finally(() => {
      isMoving = false;
    });
    while (isMoving) {
      await runRound();
    }
    await move;
    await runRound();
    assert.deepEqual(await Promise.all(requests.map((request) => client.remember(request))), firstResults);
  }
});
