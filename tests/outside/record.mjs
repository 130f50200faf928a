// Writes and reads the record of a run.
import { createHash } from "node:crypto";
import { once } from "node:events";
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
  return {
    ...clients,
    ...cluster,
    chunk: [],
    chunkedPut: [],
    partGet: [],
    bar: [],
    revocation: [],
    rule: [],
    attempt: [],
    range: [],
    form: [],
    comeback: [],
    coldLook: [],
    rot: [],
    fetches: [],
    ceiling: [],
    switch: [],
    thin: [],
    upgrade: [],
  };
}

/** Each process of a run writes a file of its own. @param {string} folder */
export async function readRecord(folder) {
  const run = emptyRun();
  /** A soak has tens of millions of requests, and few distinct paths and bodies. @type {Map<string, string>} */
  const texts = new Map();
  /** @param {string} text */
  const shared = (text) => texts.get(text) ?? (texts.set(text, text), text);
  for (const name of readdirSync(folder).filter((name) => /^record.*\.jsonl$/.test(name))) {
    const lines = createInterface({
      input: createReadStream(join(folder, name), { highWaterMark: 1 << 20 }),
    });
    lines.on("line", (line) => {
      const [kind, event] = JSON.parse(line);
      if (kind === "get") [event.path, event.body] = [shared(event.path), shared(event.body)];
      run[/** @type {keyof Run} */ (kind)].push(event);
    });
    await once(lines, "close");
  }
  return run;
}
