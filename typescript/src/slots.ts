/** The hash slots of Redis Cluster, by which a fleet divides the namespaces. */

export const SLOT_COUNT = 16384;

/** Returns the text between the first `{` and the next `}`, which alone determines the slot, unless it is empty. */
export function findHashTag(namespace: string): string | undefined {
  return /^[^{]*\{([^}]+)\}/.exec(namespace)?.[1];
}

export function computeSlot(namespace: string): number {
  let crc = 0;
  for (const byte of Buffer.from(findHashTag(namespace) ?? namespace)) {
    crc ^= byte << 8;
    for (let bit = 0; bit < 8; bit++) {
      crc = ((crc << 1) ^ (crc & 0x8000 ? 0x1021 : 0)) & 0xffff;
    }
  }
  return crc % SLOT_COUNT;
}

/** Returns the first and the last slot of each range in a text such as `0-99,200`. */
export function parseSlotRanges(text: string): [number, number][] {
  return [...text.matchAll(/(\d+)(?:-(\d+))?/g)].map(([, first, last]) => [Number(first), Number(last ?? first)]);
}
