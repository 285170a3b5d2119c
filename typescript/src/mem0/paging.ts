import type { Client } from "../client.js";
import type { Memory, Request } from "../types.js";

export const MAX_PAGE_SIZE = 1000;

/** Yields each memory of a list once. `request.limit` is the size of the first page. */
export async function* iterateMemories(client: Client, request: Request<"ListRequest">): AsyncGenerator<Memory> {
  const seenIds = new Set<string>();
  let page = await client.listMemories({ limit: MAX_PAGE_SIZE, ...request });
  for (;;) {
    for (const memory of page.memories.filter(({ id }) => !seenIds.has(id))) {
      seenIds.add(memory.id);
      yield memory;
    }
    if (page.cursor === null) {
      return;
    }
    // Without this prefix, a page fails if it could repeat a memory that is rewritten often.
    const cursor = page.cursor.replace(/^(duplicates:)?/, "duplicates:");
    page = await client.listMemories({ ...request, limit: MAX_PAGE_SIZE, cursor });
  }
}
