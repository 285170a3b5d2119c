export { Client, type ClientOptions } from "./client.js";
export { RequestError } from "./errors.js";
export { generateRequestId } from "./request-ids.js";
export type { ErrorCode, Filter, Memory, NamespacedMemory, Operation, Recall, Vector, WriteResult } from "./types.js";
export type { NamespaceUsage, Quota } from "./usage.js";
