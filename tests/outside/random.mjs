// Seeded choices. Each actor has a stream of its own, so that timing changes nobody else's draws.
import { createHash } from "node:crypto";

export class Random {
  #draws = 0;

  /** @param {string} seed */
  constructor(seed) {
    this.seed = seed;
  }

  /** @param {string | number} name */
  fork(name) {
    return new Random(`${this.seed}/${name}`);
  }

  /** @param {number} length */
  bytes(length) {
    return createHash("shake128", { outputLength: length }).update(`${this.seed}#${this.#draws++}`).digest();
  }

  /** A whole number from `low` to `high`, both included. @param {number} low @param {number} high */
  between(low, high) {
    return low + (this.bytes(4).readUInt32LE() % (high - low + 1));
  }

  /** @param {number} percent */
  chance(percent) {
    return this.between(1, 100) <= percent;
  }

  /** @template T @param {readonly T[]} items */
  pick(items) {
    return items[this.between(0, items.length - 1)];
  }
}
