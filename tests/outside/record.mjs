// Writes and reads the record of a run.
import { createHash } from "node:crypto";
import { createReadStream, createWriteStream, readdirSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { finished } from "node:stream/promises";

/** @import { Events, Run } from "./types.js" */

export const now = () => Math.round((performance.timeOrigin + performance.now()) * 100) / 100;

/** @param {Buffer | string} bytes */
export const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

export class RecordWriter {
  #texts = new Set();
  #file;

  /** @param {string} path */
  constructor(path) {
    this.#file = createWriteStream(path);
  }

  /**
   * @template {keyof Events} Kind
   * @param {Kind} kind
   * @param {Events[Kind]} event
   */
  add(kind, event) {
    if (!this.#file.writableEnded) this.#file.write(JSON.stringify([kind, event]) + "\n");
  }

  /** Stores a text once, and gives its id. @param {string} sha @param {Buffer} text */
  intern(sha, text) {
    const id = sha.slice(0, 16);
    if (!this.#texts.has(id)) this.add("text", { id, text: `${text}` });
    this.#texts.add(id);
    return id;
  }

  close() {
    return finished(this.#file.end());
  }
}

/** @returns {Run} */
export function emptyRun() {
  const clients = { made: [], put: [], get: [], text: [], downtime: [], watch: [], crowd: [], stall: [] };
  const cluster = { setup: [], copies: [], fault: [], repair: [], exit: [], sample: [], lag: [], sweep: [] };
  return { ...clients, ...cluster, ceiling: [], switch: [], thin: [], upgrade: [] };
}

/** Each process of a run writes a file of its own. @param {string} folder */
export async function readRecord(folder) {
  const run = emptyRun();
  for (const name of readdirSync(folder).filter((name) => /^record.*\.jsonl$/.test(name))) {
    for await (const line of createInterface({ input: createReadStream(join(folder, name)) })) {
      const [kind, event] = /** @type {[keyof Run, never]} */ (JSON.parse(line));
      run[kind].push(event);
    }
  }
  return run;
}
