/** Compares the served OpenAPI description with the behaviour of a real node. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import Ajv from "ajv/dist/2020.js";
import { ADDRESS, createVector } from "./support.mjs";

const description = await (await fetch(`http://${ADDRESS}/openapi.json`)).json();
const ajv = new Ajv({ strictSchema: false, strictTypes: false }).addSchema(description, "api");

/** The hash tag "b" belongs to the first cluster, and "a" to the second. */
const namespace = `{b}${randomUUID()}`;
const vector = createVector(1);
const TIME_MS = 1_700_000_000_000;

/** Values at and beyond the limits of each field. */
const SAMPLES = {
  namespace: [namespace, "{b}".padEnd(256, "x"), "{b}".padEnd(257, "x"), "", 1],
  id: ["m", "x".repeat(256), "x".repeat(257), "", 1],
  request_id: ["", 1],
  text: ["t", "", "x".repeat(65536), "x".repeat(65537), 1],
  tags: [["a"], createTags(64), createTags(65), [""], "a"],
  vector: [vector, [], ["1"], "1", Buffer.from(Float32Array.from(vector).buffer).toString("base64"), "no base64"],
  metadata: [{ a: [null] }, [], "a"],
  metadata_patch: [{ a: null }, [], "a"],
  ttl_ms: [600_000, 1, 0, 1.5],
  if_version: [0, -1, "1"],
  created_at_ms: [TIME_MS, 0, -1, 2 ** 48 - 1, 2 ** 48],
  updated_at_ms: [TIME_MS, 0, -1, 2 ** 48 - 1, 2 ** 48],
  expires_at_ms: [10 ** 12, 10 ** 12 - 1, 2 ** 48 - 1, 2 ** 48],
  operations: [
    [{ op: "remember", id: "b", text: "", vector }],
    [{ op: "update", id: "b", tags: [] }],
    [{ op: "refresh", id: "b", ttl_ms: 600_000 }],
    [{ op: "refresh", id: "b" }],
    [{ op: "forget", id: "b", text: "" }],
    [{ op: "remember", id: "b" }],
    [{ op: "other", id: "b" }],
    [],
    ...[1000, 1001].map((count) => createTags(count).map((id) => ({ op: "forget", id }))),
  ],
  order: ["version", "updated_at_ms", "id"],
  query: ["t", "", "x".repeat(65536), "x".repeat(65537), 1],
  limit: [1, 0, 1000, 1001],
  k: [1, 0, 1000, 1001],
  min_score: [0.5, "0.5"],
  min_index: [0, -1],
  with_vector: [true, 1],
  exact: [false, true, 0],
  prefix: ["", "x".repeat(256), "x".repeat(257)],
  filter: [
    { tags: { all: ["a"], any: ["b"], none: ["c"] }, created_at_ms: { gte: TIME_MS }, updated_at_ms: { lt: TIME_MS } },
    { metadata: { a: 1, b: null, "/c/0": { gt: "a", lte: "b" } } },
    { metadata: { a: [1] } },
    { metadata: { a: { like: 1 } } },
    { metadata: { a: { gt: true } } },
    { other: 1 },
  ],
};

/** An update needs one field to change, and a search a query or a vector. */
const FURTHER_FIELDS = { "/v1/update": { text: "t" }, "/v1/search": { vector } };

const RECALL_FILTERS = [
  {
    id: "m",
    not: { id: { in: ["a"] } },
    and: [{ or: [{ metadata: { a: { ne: 1, nin: [2], contains: 3, exists: true } } }] }],
  },
  { or: [] },
  { id: 1 },
];

function createTags(count) {
  return Array.from({ length: count }, (_, index) => `t${index}`);
}

function compileSchema(...pointerTokens) {
  return ajv.getSchema(`api#/${pointerTokens.map((token) => token.replaceAll("/", "~1")).join("/")}`);
}

/** Returns the response's content once it has passed its schema. */
async function sendRequest(path, body) {
  const method = body ? "post" : "get";
  const response = await fetch(`http://${ADDRESS}${path}`, { method, body: body && JSON.stringify(body) });
  const status = String(response.status);
  const isListed = status in description.paths[path][method].responses;
  const pointer = isListed ? ["paths", path, method, "responses", status] : ["components", "responses", "Error"];
  const mediaType = response.headers.get("content-type").split(";")[0];
  const validate = compileSchema(...pointer, "content", mediaType, "schema");
  const content = mediaType === "application/json" ? await response.json() : await response.text();
  assert.ok(validate(content), `${path}: ${ajv.errorsText(validate.errors)}`);
  return content;
}

for (const [path, { post }] of Object.entries(description.paths).filter(([, item]) => item.post?.tags[0] === "data")) {
  test(`${path} accepts exactly the sampled bodies that its schema accepts`, async () => {
    const validate = ajv.getSchema(`api${post.requestBody.content["application/json"].schema.$ref}`);
    const { properties, required = [] } = validate.schema;
    const samples = {
      ...SAMPLES,
      filter: [...SAMPLES.filter, ...(required.includes("request_id") ? [] : RECALL_FILTERS)],
    };
    const variations = [
      { unknown_field: 1 },
      ...(path === "/v1/search" ? [{ vector: undefined }, { vector: undefined, query: "t" }] : []),
      ...required.map((name) => ({ [name]: undefined })),
      ...Object.keys(properties).flatMap((name) => (samples[name] ?? []).map((value) => ({ [name]: value }))),
    ];
    for (const variation of variations) {
      const fields = required.map((name) => [name, name === "request_id" ? randomUUID() : samples[name][0]]);
      const body = { ...Object.fromEntries(fields), ...FURTHER_FIELDS[path], ...variation };

      const { error } = await sendRequest(path, body);

      const isRefused = ["INVALID_ARGUMENT", "TOO_LARGE"].includes(error?.code);
      assert.equal(validate(body), !isRefused, `${JSON.stringify(variation).slice(0, 200)}: ${error?.message}`);
    }
  });
}

test("results have exactly the described fields", async () => {
  const listFields = (name) => Object.keys(description.components.schemas[name].properties).sort();
  const memory = { namespace, id: "full", text: "t", vector, metadata: {}, ttl_ms: 600_000, request_id: randomUUID() };
  const results = { WriteResult: await sendRequest("/v1/remember", memory) };
  results.Recall = await sendRequest("/v1/search", { namespace, vector, with_vector: true });
  results.Memory = results.Recall.memories[0];
  results.Count = await sendRequest("/v1/count", { namespace });
  results.NamespacePage = await sendRequest("/v1/namespaces", { limit: 1 });

  // Only a cluster that has taken part in a move states its slots.
  for (const [name, result] of Object.entries(results)) {
    assert.deepEqual(
      Object.keys(result).sort(),
      listFields(name).filter((field) => field !== "slots"),
    );
  }
  assert.equal((await sendRequest("/v1/count", { namespace: "a" })).error.addresses.length, 3);
});

test("the other endpoints answer as described", async () => {
  for (const [path, { get, post }] of Object.entries(description.paths)) {
    if (get) {
      assert.equal((await sendRequest(path)).error, undefined);
    } else if (post.tags[0] === "operator" && !post.requestBody?.content["application/octet-stream"]) {
      assert.match((await sendRequest(path, { unknown_field: 1 })).error.message, /unknown (field|key) .unknown_field/);
      // No parameter is a fraction, and no text is an array, so each is refused for its type, and no command runs.
      for (const [name, { type }] of Object.entries(
        post.requestBody?.content["application/json"].schema.properties ?? {},
      )) {
        // The endpoints of slot moves read a number as its text.
        for (const value of type !== "string" ? [0.5] : path.startsWith("/v1/slots/") ? [[]] : [0.5, []]) {
          const { error } = await sendRequest(path, { [name]: value });
          assert.equal(error.code, "INVALID_ARGUMENT");
          assert.match(error.message, new RegExp(name));
          assert.doesNotMatch(error.message, /unknown/);
        }
      }
    }
  }
  assert.equal((await sendRequest("/v1/migration/check", {})).nodes.length, 3);
  assert.ok((await sendRequest("/v1/backup/begin", { local: true })).snapshot_bytes > 0);
});
