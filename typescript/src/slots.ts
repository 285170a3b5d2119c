/** The hash slots of Redis Cluster, by which a fleet divides the namespaces. */

export const SLOT_COUNT = 16384;

const ALL_SLOTS = Array.from({ length: SLOT_COUNT }, (_, slot) => slot);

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

function parseSlotRanges(text: string): [number, number][] {
  return [...text.matchAll(/(\d+)(?:-(\d+))?/g)].map(([, first, last]) => [Number(first), Number(last ?? first)]);
}

/** Returns the slots of a text such as `0-99,200`. */
export function parseSlots(text: string): number[] {
  return parseSlotRanges(text).flatMap(([first, last]) => ALL_SLOTS.slice(first, last + 1));
}

/** Returns the slots of the namespaces that start with `prefix`. */
export function listPrefixSlots(prefix: string): readonly number[] {
  return findHashTag(prefix) ? [computeSlot(prefix)] : ALL_SLOTS;
}
