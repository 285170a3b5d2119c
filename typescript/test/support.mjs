/** `./relaymem test` starts the fleet of two clusters at RELAYMEM_TEST_HTTP_ADDRESS. */

import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";

export const ADDRESS = process.env.RELAYMEM_TEST_HTTP_ADDRESS;

export function createVector(...firstComponents) {
  return Array.from({ length: 64 }, (_, index) => firstComponents[index] ?? 0);
}

/** Returns a seeded generator of numbers from 0 to 1. */
export function createRandom(seed) {
  let state = seed;
  return () => {
    state = (state * 48271) % 2147483647;
    return state / 2147483647;
  };
}

/** Serves the `[status, body]` that `respond` returns for a request and its JSON, until the test of `context` ends. */
export async function startServer(context, respond, createServer = http.createServer) {
  const server = createServer(async (request, response) => {
    const result = await respond(request, JSON.parse((await text(request)) || "null"));
    if (result) {
      response.writeHead(result[0], { "content-type": "application/json" }).end(JSON.stringify(result[1]));
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  server.port = server.address().port;
  server.stop = () => server.close().closeAllConnections();
  context.after(server.stop);
  return server;
}

/** An OpenAI-compatible endpoint. A vector counts letters, and the chat model extracts `facts`. */
export async function startModelEndpoint(context, facts = []) {
  const server = await startServer(context, (request, body) => {
    if (request.url.endsWith("/chat/completions")) {
      const content = JSON.stringify({ memory: facts.map((fact, index) => ({ id: String(index), text: fact })) });
      return [200, { choices: [{ message: { role: "assistant", content } }] }];
    }
    const data = [body.input].flat().map((input, index) => {
      const vector = Float32Array.from(
        { length: 64 },
        (_, code) => input.toLowerCase().split(String.fromCharCode(64 + code)).length - 1,
      );
      const embedding = body.encoding_format === "base64" ? Buffer.from(vector.buffer).toString("base64") : [...vector];
      return { index, embedding };
    });
    return [200, { data }];
  });
  return `http://127.0.0.1:${server.port}/v1`;
}
