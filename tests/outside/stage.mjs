// What the actors of one run share: the nodes, the record and the running time.
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { now } from "./record.mjs";

/** @import { Node } from "./types.js" */

export const SEGMENT_MS = 2000;
export const BANDWIDTHS = [400_000, 1_600_000, 5_000_000];

export class Stage {
  #curtain = new AbortController();
  sessions = 0;
  /** Acknowledged segments, and when they were cut. @type {Map<string, number>} */
  published = new Map();
  /** Each segment that probes saw listed. @type {Map<string, { t: number, channel: string, path: string }>} */
  listed = new Map();
  /** The playlists that probes followed. @type {{ t: number, channel: string, rendition: number, path: string }[]} */
  followed = [];
  /** Called when a playlist is acknowledged, with its newest segment. @type {(sha: string) => void} */
  onPublished = () => {};

  /**
   * @param {import("./record.mjs").RecordWriter} record
   * @param {import("./types.js").Setup} setup
   * @param {string} token
   * @param {number} duration
   */
  constructor(record, setup, token, duration) {
    this.record = record;
    this.setup = setup;
    this.token = token;
    this.duration = duration;
    this.began = now();
    setMaxListeners(0, this.#curtain.signal);
  }

  get open() {
    return !this.#curtain.signal.aborted;
  }

  /** How much of the duration is left. */
  get left() {
    return this.began + this.duration - now();
  }

  close() {
    this.#curtain.abort();
  }

  /** Sleeps, at most until the stage closes, and says whether it is still open. @param {number} ms */
  rest(ms) {
    return sleep(Math.max(0, ms), true, { signal: this.#curtain.signal }).catch(() => false);
  }

  /** @param {Node["role"]} role */
  all(role) {
    return this.setup.nodes.filter((node) => node.role === role);
  }
}
