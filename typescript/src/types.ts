/** The types of requests and results, from the server's OpenAPI description. */

import type { components } from "./openapi.js";

export type Schemas = components["schemas"];
export type ErrorCode = Schemas["ErrorCode"];
export type Filter = Schemas["Filter"];
export type Memory = Schemas["Memory"];
export type NamespacedMemory = Schemas["PrefixRecall"]["memories"][number];
export type Recall = Schemas["Recall"];
export type WriteResult = Schemas["WriteResult"];
export type Vector = readonly number[] | Float32Array | Float64Array;

type Input<Fields> = { [Name in keyof Fields]: Name extends "vector" ? Vector : Fields[Name] };

/** An element of a batch. */
export type Operation = Input<Schemas["BatchRequest"]["operations"][number]>;

/** The body of a request, whose `request_id` is optional. */
export type Request<Name extends keyof Schemas> = Input<Omit<Schemas[Name], "request_id">> &
  Partial<Pick<Schemas[Name], "request_id" & keyof Schemas[Name]>>;
