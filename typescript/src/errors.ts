import type { ErrorCode } from "./types.js";

/**
 * A failed request. A write may have been applied only if `code` is `OUTCOME_UNKNOWN`. Repeating it with `requestId`
 * as its `request_id` applies it exactly once.
 */
export class RequestError extends Error {
  override readonly name = "RequestError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly requestId?: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** An attempt without a response. `wasSent` is false if the node cannot have received it. */
export class TransportError extends Error {
  constructor(
    message: string,
    readonly wasSent = false,
  ) {
    super(message);
  }
}
