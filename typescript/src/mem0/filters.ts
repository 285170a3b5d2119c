/**
 * mem0's filters. The cluster preselects the memories, and the client decides exactly, because the cluster cannot
 * search within strings, and does not see the payload's `data` or a payload that is too large for the metadata.
 */

import type { Filter } from "../types.js";

// biome-ignore lint/suspicious/noExplicitAny: mem0 declares payloads and filters so.
export type Payload = Record<string, any>;

type Scalar = string | number | boolean | null;

type Condition =
  | { operator: "and" | "or" | "nor"; conditions: Condition[] }
  | { operator: keyof typeof COMPARISONS; key: string; operand: unknown };

const MAX_COMPARISON_COUNT = 16;
const MAX_OPERAND_COUNT = 60;
const MAX_DEPTH = 6;

const GROUP_OPERATORS = new Map<string, "and" | "or" | "nor">([
  ["AND", "and"],
  ["OR", "or"],
  ["NOT", "nor"],
  ["$and", "and"],
  ["$or", "or"],
  ["$not", "nor"],
]);

const COMPARISONS = {
  eq: (value: unknown, operand: unknown) => value === operand,
  ne: (value: unknown, operand: unknown) => value !== operand,
  gt: (value: unknown, operand: unknown) => compareValues(value, operand) > 0,
  gte: (value: unknown, operand: unknown) => compareValues(value, operand) >= 0,
  lt: (value: unknown, operand: unknown) => compareValues(value, operand) < 0,
  lte: (value: unknown, operand: unknown) => compareValues(value, operand) <= 0,
  in: (value: unknown, operand: unknown) => [operand].flat().includes(value),
  nin: (value: unknown, operand: unknown) => ![operand].flat().includes(value),
  contains: (value: unknown, operand: unknown) => typeof value === "string" && value.includes(String(operand)),
  icontains: (value: unknown, operand: unknown) =>
    typeof value === "string" && value.toLowerCase().includes(String(operand).toLowerCase()),
};

export class PayloadFilter {
  readonly #conditions: Condition[];

  constructor(filters: Payload = {}) {
    this.#conditions = parseConditions(filters);
  }

  matchesPayload(payload: Payload): boolean {
    return this.#conditions.every((condition) => evaluateCondition(condition, payload));
  }

  /** Returns filters of the API that all hold for a matching payload in the metadata. */
  createPreselection(): Filter[] {
    let comparisonCount = 0;
    return this.#conditions.flatMap((condition) => {
      const filter = translateCondition(condition, 1);
      comparisonCount += filter ? countComparisons(condition) : 0;
      return filter && comparisonCount <= MAX_COMPARISON_COUNT ? [filter] : [];
    });
  }
}

function parseConditions(filters: Payload): Condition[] {
  return Object.entries(filters).flatMap(([key, value]): Condition[] => {
    const operator = GROUP_OPERATORS.get(key);
    if (operator) {
      if (!Array.isArray(value)) {
        throw new TypeError(`${key} must be an array of filters, got ${typeof value}`);
      }
      return [
        { operator, conditions: value.map((member) => ({ operator: "and", conditions: parseConditions(member) })) },
      ];
    }
    if (typeof value !== "object" || value === null || Array.isArray(value)) {
      return value === "*" ? [] : [{ operator: Array.isArray(value) ? "in" : "eq", key, operand: value }];
    }
    return Object.entries(value).map(([name, operand]) => {
      if (!Object.hasOwn(COMPARISONS, name)) {
        throw new TypeError(`Unsupported metadata filter operator: ${name}`);
      }
      return { operator: name as keyof typeof COMPARISONS, key, operand };
    });
  });
}

function evaluateCondition(condition: Condition, payload: Payload): boolean {
  if ("key" in condition) {
    return COMPARISONS[condition.operator](payload[condition.key], condition.operand);
  }
  const results = condition.conditions.map((member) => evaluateCondition(member, payload));
  return { and: !results.includes(false), or: results.includes(true), nor: !results.includes(true) }[
    condition.operator
  ];
}

/** Returns an equivalent filter of the API, if there is one. */
function translateCondition(condition: Condition, depth: number): Filter | undefined {
  if ("key" in condition) {
    const { operator, key, operand } = condition;
    const pointer = `/${key.replaceAll("~", "~0").replaceAll("/", "~1")}`;
    return key !== "data" && isTranslatable(operator, operand)
      ? { metadata: { [pointer]: { [operator]: operand } } }
      : undefined;
  }
  const members = condition.conditions.map((member) => translateCondition(member, depth + 2));
  if (depth > MAX_DEPTH || members.length === 0 || !members.every((member) => member !== undefined)) {
    return undefined;
  }
  return condition.operator === "nor" ? { not: { or: members } } : { [condition.operator]: members };
}

function isTranslatable(operator: string, operand: unknown): boolean {
  if (operator === "in" || operator === "nin") {
    return Array.isArray(operand) && operand.length <= MAX_OPERAND_COUNT && operand.every(isScalar);
  }
  const isOrdered = typeof operand === "string" || Number.isFinite(operand);
  return operator === "eq" || operator === "ne" ? isScalar(operand) : isOrdered && !operator.endsWith("contains");
}

function isScalar(value: unknown): value is Scalar {
  return value === null || typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
}

function countComparisons(condition: Condition): number {
  return "key" in condition ? 1 : condition.conditions.reduce((sum, member) => sum + countComparisons(member), 0);
}

/** Orders as the cluster does. The result is NaN unless both are numbers or both are strings. */
function compareValues(value: unknown, operand: unknown): number {
  if (typeof value === "string" && typeof operand === "string") {
    return Buffer.compare(Buffer.from(value), Buffer.from(operand));
  }
  return typeof value === "number" && typeof operand === "number" ? value - operand : Number.NaN;
}
