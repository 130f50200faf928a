// What the actors of one run share: the nodes, the record and the running time.
import { EventEmitter } from "node:events";
import { createSecureContext } from "node:tls";
import { now } from "./record.mjs";

/** @import { Node } from "./types.js" */

export const SEGMENT_MS = 2000;
/** How many chunks make a segment of the low-latency channel. */
export const CHUNKS = 4;
export const BANDWIDTHS = [400_000, 1_600_000, 5_000_000];
/** The site that gets the ceilings and the thin links. */
export const FIRST_SITE = "site-0";

export class Stage {
  open = true;
  /** @type {Set<() => void>} */
  #sleepers = new Set();
  sessions = 0;
  /** Of the segments that were cut, without a backup's. */
  bytes = 0;
  /** Acknowledged segments, and when they were cut. @type {Map<string, number>} */
  published = new Map();
  /** Each segment that probes saw listed. @type {Map<string, { t: number, channel: string, path: string }>} */
  listed = new Map();
  /** The playlists that probes followed. @type {{ t: number, channel: string, rendition: number, path: string }[]} */
  followed = [];
  /** Called when a playlist is acknowledged, with its newest segment. @type {(sha: string, rendition: number) => void} */
  onPublished = () => {};
  /** Packagers tell of each "upload" of a segment, with its SHA-256, and of each "death". */
  moments = new EventEmitter().setMaxListeners(0);

  /**
   * @param {Pick<import("./record.mjs").RecordWriter, "add" | "intern">} record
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
    this.trust = setup.authority ? createSecureContext({ ca: setup.authority }) : undefined;
    /** @type {import("./types.js").Protocol[]} */
    this.protocols = setup.authority ? ["plain", "tls", "http2"] : ["plain"];
  }

  /** How much of the duration is left. */
  get left() {
    return this.began + this.duration - now();
  }

  close() {
    this.open = false;
    this.#sleepers.forEach((wake) => wake());
  }

  /**
   * Sleeps, at most until the stage closes, and says whether it is still open.
   * @param {number} ms @returns {Promise<boolean>}
   */
  rest(ms) {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#sleepers.delete(wake);
        resolve(this.open);
      };
      const timer = setTimeout(wake, this.open ? Math.max(0, ms) : 0);
      this.#sleepers.add(wake);
    });
  }

  /** @param {Node["role"]} role */
  all(role, { withJoined = false } = {}) {
    return this.setup.nodes.filter((node) => node.role === role && (withJoined || !node.joins));
  }
}
