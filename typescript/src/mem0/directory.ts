/**
 * Finds the namespace of a memory, which mem0 addresses by id alone.
 *
 * | Namespace, after the collection's prefix | Memories |
 * |---|---|
 * | `memories/user_id/USER/`, or without a user `memories/agent_id/AGENT/`, `memories/run_id/RUN/` or `memories/` | mem0's |
 * | `ids/XX/`, by a hash of the id | An entry for each memory, whose text is its namespace |
 * | `links/agent_id/AGENT/`, `links/run_id/RUN/` | The same for the agent's or the run's memories in other namespaces |
 *
 * Entries are written before their memory and forgotten after it, so a crash leaves no memory that cannot be found.
 */

import { createHash } from "node:crypto";
import type { Client } from "../client.js";
import type { Payload } from "./filters.js";
import { iterateMemories } from "./paging.js";

const SCOPE_KEYS = ["user_id", "agent_id", "run_id"];
const MAX_SCOPE_LENGTH = 128;

export interface Location {
  namespace: string;
  linkNamespaces: string[];
}

export class Directory {
  constructor(
    private readonly client: Client,
    private readonly prefix: string,
  ) {}

  computeLocation(payload: Payload): Location {
    const [owner = "", ...others] = listScopes(payload);
    return {
      namespace: `${this.prefix}memories/${owner}`,
      linkNamespaces: others.map((scope) => `${this.prefix}links/${scope}`),
    };
  }

  async findLocation(id: string): Promise<Location | undefined> {
    const entry = await this.client.get({ namespace: this.#computeIdNamespace(id), id });
    return entry && { namespace: entry.text, linkNamespaces: (entry.metadata?.links ?? []) as string[] };
  }

  async addEntries(id: string, { namespace: text, linkNamespaces }: Location): Promise<void> {
    const metadata = linkNamespaces.length > 0 ? { links: linkNamespaces } : undefined;
    await Promise.all([
      this.client.remember({ namespace: this.#computeIdNamespace(id), id, text, metadata }),
      ...linkNamespaces.map((namespace) => this.client.remember({ namespace, id, text })),
    ]);
  }

  async removeIdEntry(id: string): Promise<void> {
    await this.client.forget({ namespace: this.#computeIdNamespace(id), id });
  }

  /** Returns the namespaces that can have a memory which matches `filters`. */
  async listNamespaces(filters: Payload): Promise<string[]> {
    // A run usually spans fewer namespaces than an agent. The value "*" matches all.
    const [scope] = listScopes(filters, ["user_id", "run_id", "agent_id"]).filter((name) => !name.endsWith("/*/"));
    const namespaces = new Set(scope ? [`${this.prefix}memories/${scope}`] : []);
    if (!scope) {
      for await (const namespace of this.client.listNamespaces(`${this.prefix}memories/`)) {
        namespaces.add(namespace);
      }
    } else if (!scope.startsWith("user_id/")) {
      for await (const link of iterateMemories(this.client, { namespace: `${this.prefix}links/${scope}` })) {
        namespaces.add(link.text);
      }
    }
    return [...namespaces];
  }

  #computeIdNamespace(id: string): string {
    return `${this.prefix}ids/${hashText(id).slice(0, 2)}/`;
  }
}

function listScopes(fields: Payload, keys = SCOPE_KEYS): string[] {
  return keys.filter((key) => typeof fields[key] === "string").map((key) => `${key}/${encodeLabel(fields[key])}/`);
}

/** Returns a text without slashes or braces that is short enough for a namespace. */
export function encodeLabel(label: string): string {
  const encoded = encodeURIComponent(label);
  return encoded.length <= MAX_SCOPE_LENGTH ? encoded : `#${hashText(label)}`;
}

function hashText(text: string): string {
  return createHash("sha256").update(text).digest("hex");
}
