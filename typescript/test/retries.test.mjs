/** Routing, retries and credentials against scripted nodes, of which the first is announced as the leader. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import https from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "relaymem";
import { startServer } from "./support.mjs";

const MEMORY = { namespace: "u1", id: "m1" };
const ACKNOWLEDGEMENT = () => [200, { epoch: 1, index: 7, count: 1 }];
const DISCONNECT = (request) => void request.socket.destroy();

function createRefusal(code, retryable, fields) {
  return () => [503, { error: { code, message: "the reason", retryable, retry_after_ms: null, ...fields } }];
}

/** Data requests consume `replies` in order on whichever node they arrive, and the last reply repeats. */
async function startCluster(context, replies, { name = "c1", slots = "0-16383", createServer } = {}) {
  const cluster = { id: name, servers: [], nodeIndexes: [], bodies: [], pausedIndex: -1 };
  const createStatus = () => {
    const nodes = cluster.servers.map(({ port }, index) => ({ id: index + 1, host: "127.0.0.1", http_port: port }));
    return { cluster: name, cluster_id: cluster.id, slots, leader: 1, nodes };
  };
  for (let index = 0; index < 3; index++) {
    const respond = (request, body) => {
      if (index === cluster.pausedIndex) {
        return undefined;
      }
      if (!body) {
        return [200, createStatus()];
      }
      cluster.nodeIndexes.push(index);
      cluster.bodies.push(body);
      return (replies.length > 1 ? replies.shift() : replies[0])(request);
    };
    cluster.servers.push(await startServer(context, respond, createServer));
  }
  cluster.address = `127.0.0.1:${cluster.servers[0].port}`;
  return cluster;
}

function createDirectory(context) {
  const directory = mkdtempSync(join(tmpdir(), "relaymem-"));
  context.after(() => rmSync(directory, { recursive: true }));
  return directory;
}

test("retries repeat one UUIDv7 on other nodes", async (context) => {
  const cluster = await startCluster(context, [DISCONNECT, createRefusal("NO_QUORUM", true), ACKNOWLEDGEMENT]);
  const startTime = Date.now();

  await new Client(cluster.address).forget(MEMORY);

  assert.deepEqual(cluster.nodeIndexes.slice(0, 2), [0, 1]);
  assert.deepEqual(cluster.bodies, Array(3).fill(cluster.bodies[0]));
  const [, time] = /^(\w{8}-\w{4})-7\w{3}-[89ab]\w{3}-\w{12}$/.exec(cluster.bodies[0].request_id);
  assert.ok(Number.parseInt(time.replace("-", ""), 16) >= startTime);
});

for (const [firstReply, lastCode, code] of [
  [createRefusal("NO_QUORUM", true), "MEMORY_FULL", "MEMORY_FULL"],
  [createRefusal("OUTCOME_UNKNOWN", true), "MEMORY_FULL", "OUTCOME_UNKNOWN"],
  [DISCONNECT, "MEMORY_FULL", "OUTCOME_UNKNOWN"],
  [DISCONNECT, "VERSION_MISMATCH", "VERSION_MISMATCH"],
]) {
  test(`a final ${lastCode} becomes ${code}`, async (context) => {
    const cluster = await startCluster(context, [firstReply, createRefusal(lastCode, false)]);

    await assert.rejects(new Client(cluster.address).forget({ ...MEMORY, request_id: "r" }), { code, requestId: "r" });
  });
}

test("a timeout states whether the write was sent", async (context) => {
  const cluster = await startCluster(context, [() => undefined]);
  await assert.rejects(new Client(cluster.address, { timeoutMs: 1500 }).forget(MEMORY), /OUTCOME_UNKNOWN.*timeoutMs/);

  cluster.servers[0].stop();
  await assert.rejects(new Client(cluster.address, { timeoutMs: 100 }).forget(MEMORY), /NO_LEADER.*ECONNREFUSED/);
});

test("a slow request stays on a healthy node, and leaves a paused one", async (context) => {
  const cluster = await startCluster(context, [() => sleep(1000).then(ACKNOWLEDGEMENT), ACKNOWLEDGEMENT]);
  const client = new Client(cluster.address);

  await client.forget(MEMORY);
  cluster.pausedIndex = 0;
  await client.forget(MEMORY);

  assert.deepEqual(cluster.nodeIndexes, [0, 1]);
});

test("one redirect teaches all slots of a cluster", async (context) => {
  const owner = await startCluster(context, [ACKNOWLEDGEMENT], { name: "c2", slots: "0-99,101-16383" });
  const redirect = createRefusal("WRONG_CLUSTER", false, { cluster: "c2", addresses: [owner.address] });
  const seed = await startCluster(context, [redirect], { slots: "100" });
  const client = new Client(seed.address);

  for (let index = 0; index < 20; index++) {
    await client.forget({ namespace: `u${index}`, id: "m1" });
  }

  assert.deepEqual([seed.bodies.length, owner.bodies.length], [1, 20]);
});

test("another cluster at the same addresses gets no request", async (context) => {
  const cluster = await startCluster(context, [ACKNOWLEDGEMENT]);
  const client = new Client(cluster.address, { timeoutMs: 1500 });
  await client.forget(MEMORY);
  cluster.id = "other";
  cluster.servers[0].closeAllConnections();

  await assert.rejects(client.forget(MEMORY), /timeoutMs/);
  assert.equal(cluster.bodies.length, 1);
});

test("an overloaded request waits for retry_after_ms on its node", async (context) => {
  const cluster = await startCluster(context, [
    createRefusal("OVERLOADED", true, { retry_after_ms: 80 }),
    ACKNOWLEDGEMENT,
  ]);
  const startTime = performance.now();

  await new Client(cluster.address).forget(MEMORY);

  assert.ok(performance.now() - startTime >= 79);
  assert.deepEqual(cluster.nodeIndexes, [0, 0]);
});

test("the budget limits the retries of refusals", async (context) => {
  const cluster = await startCluster(context, [createRefusal("OVERLOADED", true)]);
  const client = new Client(cluster.address, { timeoutMs: 60_000 });

  await Promise.all(Array.from({ length: 200 }, () => assert.rejects(client.forget(MEMORY), /budget is exhausted/)));

  assert.ok(cluster.bodies.length <= 200 + 1024);
});

test("a refused token is read again from its file, once", async (context) => {
  let validToken = "old";
  const refusal = createRefusal("UNAUTHENTICATED", false);
  const checkToken = (request) =>
    (request.headers.authorization === `Bearer ${validToken}` ? ACKNOWLEDGEMENT : refusal)();
  const cluster = await startCluster(context, [checkToken]);
  const tokenFile = join(createDirectory(context), "token");
  writeFileSync(tokenFile, "\ufeffold\r\n");
  const client = new Client(cluster.address, { tokenFile });

  await client.forget(MEMORY);
  validToken = "new";
  await assert.rejects(client.forget(MEMORY), { code: "UNAUTHENTICATED" });
  writeFileSync(tokenFile, "new");
  await client.forget(MEMORY);

  assert.equal(cluster.bodies.length, 4);
});

test("TLS trusts a CA file with a comment, and no other certificate", async (context) => {
  const directory = createDirectory(context);
  for (const name of ["node", "other"]) {
    const key = `-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ${name}.key`;
    const command = `req -x509 ${key} -out ${name}.pem -subj /CN=${name} -addext subjectAltName=IP:127.0.0.1`;
    execFileSync("openssl", command.split(" "), { cwd: directory, stdio: "ignore" });
  }
  const [cert, key] = ["node.pem", "node.key"].map((name) => readFileSync(join(directory, name)));
  const createServer = (listener) => https.createServer({ cert, key }, listener);
  const cluster = await startCluster(context, [ACKNOWLEDGEMENT], { createServer });
  writeFileSync(join(directory, "ca.pem"), `\ufeff# Société 证书\n${cert}`);

  await new Client(cluster.address, { caFile: join(directory, "ca.pem") }).forget(MEMORY);

  const untrusting = new Client(cluster.address, { caFile: join(directory, "other.pem"), timeoutMs: 2000 });
  await assert.rejects(untrusting.forget(MEMORY), { code: "NO_LEADER" });
  assert.equal(cluster.bodies.length, 1);
  assert.throws(() => new Client(cluster.address, { caFile: join(directory, "node.key") }), /must hold PEM/);
});
