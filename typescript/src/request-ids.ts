import { randomUUID } from "node:crypto";

/** Returns a UUIDv7. Its timestamp lets a cluster refuse a retry whose first result it no longer has. */
export function generateRequestId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
