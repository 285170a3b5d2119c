/** The HTTP connections to one node. */

import http from "node:http";
import https from "node:https";
import type { Credentials } from "./credentials.js";
import { TransportError } from "./errors.js";
import type { Schemas } from "./types.js";

const MAX_CONNECTION_COUNT = 64;
const HEALTH_CHECK_INTERVAL_MS = 100;
/** A health check counts its time in ticks, so that an application that blocks the event loop does not fail it. */
const TICK_MS = 50;
const MIN_HEALTH_TIMEOUT_MS = 200;
const MAX_HEALTH_TIMEOUT_MS = 2400;
const MIN_EXCLUSION_MS = 250;
const MAX_EXCLUSION_MS = 16_000;

export type Response<Result> = { result: Result; error?: undefined } | Schemas["Error"];

export class Node {
  /** The check that the node belongs to its cluster. After a connection has closed, another node may have the address. */
  verification?: Promise<void>;

  readonly #host: string;
  readonly #port: number;
  readonly #credentials: Credentials;
  readonly #agent: http.Agent;
  readonly #healthAgent: http.Agent;
  readonly #openRequests = new Set<http.ClientRequest>();
  #isCheckingHealth = false;
  #healthTimeoutMs = MIN_HEALTH_TIMEOUT_MS;
  #responseCount = 0;
  #exclusionMs = 0;
  #failureTime = 0;

  constructor(
    readonly address: string,
    credentials: Credentials,
  ) {
    const match = /^\[?([^\s/,\]]+)\]?:(\d{1,5})$/.exec(address.trim());
    this.#port = Number(match?.[2]);
    if (!match?.[1] || !(this.#port > 0 && this.#port < 65536)) {
      throw new TypeError(`address must be HOST:PORT, got ${JSON.stringify(address)}`);
    }
    this.#host = match[1];
    this.#credentials = credentials;
    this.#agent = this.#createAgent();
    this.#healthAgent = this.#createAgent();
  }

  /** Rejects with `TransportError` at `deadline`, or as soon as the node fails a health check. */
  async sendRequest<Result>(path: string, body: string | undefined, deadline: number): Promise<Response<Result>> {
    const request = this.#createRequest(path, body, this.#agent);
    const watchdog = setInterval(() => this.#checkHealth(), HEALTH_CHECK_INTERVAL_MS);
    this.#openRequests.add(request);
    try {
      const { status, content } = await this.#waitForResponse(request, deadline - performance.now());
      if (status !== 200 && !content?.error?.code) {
        throw new TransportError(`${this.address} answered with HTTP ${status}`, true);
      }
      return status === 200 ? { result: content } : content;
    } finally {
      clearInterval(watchdog);
      this.#openRequests.delete(request);
    }
  }

  isExcluded(): boolean {
    return performance.now() < this.#failureTime + this.#exclusionMs;
  }

  recordFailure(): void {
    // Attempts that fail together count once.
    if (!this.isExcluded()) {
      this.#exclusionMs = Math.min(Math.max(4 * this.#exclusionMs, MIN_EXCLUSION_MS), MAX_EXCLUSION_MS);
    }
    this.#failureTime = performance.now();
    this.verification = undefined;
  }

  recordSuccess(): void {
    this.#exclusionMs = 0;
  }

  /** Closes the idle connections. */
  close(): void {
    for (const agent of [this.#agent, this.#healthAgent]) {
      for (const socket of Object.values(agent.freeSockets).flat()) {
        socket?.destroy();
      }
    }
  }

  #createAgent(): http.Agent {
    const secureContext = this.#credentials.tlsContext;
    const options = { keepAlive: true, maxSockets: MAX_CONNECTION_COUNT };
    return secureContext ? new https.Agent({ ...options, secureContext }) : new http.Agent(options);
  }

  #createRequest(path: string, body: string | undefined, agent: http.Agent): http.ClientRequest {
    const token = this.#credentials.getToken();
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    const options = { host: this.#host, port: this.#port, path, method: body ? "POST" : "GET", headers, agent };
    return (this.#credentials.tlsContext ? https : http).request(options).end(body);
  }

  // biome-ignore lint/suspicious/noExplicitAny: the OpenAPI description defines the content for each path and status.
  #waitForResponse(request: http.ClientRequest, timeoutMs: number): Promise<{ status?: number; content: any }> {
    return new Promise((resolve, reject) => {
      let wasSent = false;
      const fail = (error: Error) => {
        clearTimeout(timer);
        request.destroy();
        reject(
          new TransportError(`${this.address}: ${error.message || (error as NodeJS.ErrnoException).code}`, wasSent),
        );
      };
      const timer = setTimeout(() => fail(new Error("no response")), timeoutMs);
      request.on("error", fail).on("abandon", fail);
      request.on("socket", (socket) => {
        wasSent = !socket.connecting;
        if (socket.connecting) {
          socket.once(this.#credentials.tlsContext ? "secureConnect" : "connect", () => {
            wasSent = true;
          });
          socket.once("close", () => {
            this.verification = undefined;
          });
        }
      });
      request.on("response", (response) => {
        const chunks: Buffer[] = [];
        response.on("data", (chunk) => chunks.push(chunk)).on("error", fail);
        response.on("end", () => {
          clearTimeout(timer);
          this.#responseCount++;
          try {
            resolve({ status: response.statusCode, content: JSON.parse(Buffer.concat(chunks).toString()) });
          } catch {
            fail(new Error(`HTTP ${response.statusCode} without JSON`));
          }
        });
      });
    });
  }

  /** A slow request stays on a node that serves recalls or knows a leader, so that it is not executed twice. */
  async #checkHealth(): Promise<void> {
    if (this.#isCheckingHealth) {
      return;
    }
    this.#isCheckingHealth = true;
    const initialResponseCount = this.#responseCount;
    const request = this.#createRequest("/health", undefined, this.#healthAgent);
    let elapsedMs = 0;
    const ticker = setInterval(() => {
      elapsedMs += TICK_MS;
      if (elapsedMs >= this.#healthTimeoutMs) {
        request.emit("abandon", new Error("no response"));
      }
    }, TICK_MS);
    const response = await this.#waitForResponse(request, MAX_HEALTH_TIMEOUT_MS).catch(() => undefined);
    clearInterval(ticker);
    // A distant node needs a longer timeout.
    const nextTimeoutMs = (response ? 4 : 2) * elapsedMs;
    this.#healthTimeoutMs = Math.min(Math.max(nextTimeoutMs, MIN_HEALTH_TIMEOUT_MS), MAX_HEALTH_TIMEOUT_MS);
    const isHealthy = response
      ? response.status === 200 || response.content?.leader
      : this.#responseCount > initialResponseCount;
    if (!isHealthy) {
      for (const openRequest of this.#openRequests) {
        openRequest.emit("abandon", new Error("the node failed a health check"));
      }
    }
    setTimeout(() => {
      this.#isCheckingHealth = false;
    }, TICK_MS).unref();
  }
}
