/** RELAYMEM_TEST_PROCESS_IDS maps the HTTP port of each node to its process id. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Client } from "relaymem";
import { ADDRESS } from "./support.mjs";

const PROCESS_IDS = JSON.parse(process.env.RELAYMEM_TEST_PROCESS_IDS);

async function findLeaderProcess() {
  const { nodes, leader } = await (await fetch(`http://${ADDRESS}/v1/status`)).json();
  return PROCESS_IDS[nodes.find(({ id }) => id === leader).http_port];
}

for (const signal of ["SIGSTOP", "SIGKILL"]) {
  test(`each write applies once and is recalled while the leader gets ${signal}`, async (context) => {
    const client = new Client(ADDRESS, { timeoutMs: 60_000 });
    const epochs = new Set();
    await client.remember({ namespace: "b", id: "m", text: "" });
    const processId = await findLeaderProcess();
    context.after(() => signal === "SIGSTOP" && process.kill(processId, "SIGCONT"));

    const runWriter = async (_, writerIndex) => {
      // This hash tag belongs to the first cluster.
      const namespace = `{b}${randomUUID()}`;
      for (let index = 0, version = 0; index < 40; index++) {
        const write = client.remember({ namespace, id: "m", text: String(index), if_version: version });
        if (writerIndex === 0 && index === 20) {
          process.kill(processId, signal);
        }
        const result = await write;
        epochs.add(result.epoch);
        version = result.index;
        assert.equal((await client.get({ namespace, id: "m" })).version, version);
      }
    };
    await Promise.all(Array.from({ length: 16 }, runWriter));

    assert.ok(epochs.size >= 2);
  });
}
