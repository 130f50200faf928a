// Three stand-in sites and one viewer's link, in virtual time.
import { createHash } from "node:crypto";
import { setImmediate as turn } from "node:timers/promises";

import { Client } from "../src/client.js";

export const SITES = ["https://home.test", "https://east.test", "https://west.test"];
export const [HOME, EAST, WEST] = SITES;
export const MASTER = `${HOME}/live/match/master.m3u8`;
export const SEGMENT_MS = 2000;
export const EXPIRED = { status: 403, text: "the session has expired: start from master.m3u8" };
const CHUNK = 1000;

const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
export const contentOf = (number) => Buffer.alloc(10 * CHUNK, sha256(`${number}`));
export const nameOf = (number) => `0-${number}-${sha256(contentOf(number)).toString("hex").slice(0, 16)}.ts`;
export const textOf = ({ body }) => Buffer.from(body).toString();

/** Gives numbers from 0 to 1. */
export function seeded(seed) {
  let drawn = 0;
  return () => sha256(`${seed} ${drawn++}`).readUInt32BE() / 2 ** 32;
}

export class World {
  now = 0;
  /** Every request that left the viewer: {at, site, kind, url, range, headers, cache, bytes, isOpen}. */
  log = [];
  /**
   * Given a request, says what its site does otherwise than usual: isSilent, isDead, status and text, headers,
   * delayMs, chunkMs, isWrong, isCut, hangsHalfway, ignoresRange, behind, report or redirectTo.
   */
  fault = () => ({});
  /** The least time that a chunk takes on the viewer's link, which all requests share. */
  linkMs = 0;
  /** Timers fire only at multiples of this, as in a hidden tab. */
  throttleMs = 0;
  backups = [EAST, WEST];
  event = 1;
  #sessions = 0;
  #linkFreeAt = 0;
  #timers = [];

  constructor(seed = 0, options = {}) {
    const platform = {
      fetch: (url, init) => this.#fetch(url, init),
      now: () => this.now,
      after: (ms, action) => this.after(this.throttleMs ? this.#throttled(ms) : ms, action),
      random: seeded(seed),
      sha256: async (bytes) => new Uint8Array(sha256(bytes)).buffer,
      ...options.platform,
    };
    this.client = new Client({ ...options, platform });
  }

  get newest() {
    return 100 + Math.floor(this.now / SEGMENT_MS);
  }

  get pendingTimers() {
    return this.#timers.length;
  }

  after(ms, action) {
    const timer = { at: this.now + ms, action };
    this.#timers.splice(this.#timers.findLastIndex(({ at }) => at <= timer.at) + 1, 0, timer);
    return () => (this.#timers = this.#timers.filter((other) => other !== timer));
  }

  sleep(ms) {
    return new Promise((resolve) => this.after(ms, resolve));
  }

  abortAfter(ms) {
    const control = new AbortController();
    this.after(ms, () => control.abort());
    return control.signal;
  }

  /** Lets time pass until the promise has settled. */
  async run(promise) {
    let isSettled = false;
    promise.finally(() => (isSettled = true)).catch(() => {});
    for (await turn(); !isSettled; await turn()) {
      const timer = this.#timers.shift();
      if (!timer) throw new Error("it waits for nothing");
      this.now = timer.at;
      timer.action();
    }
    return promise;
  }

  /** Starts a session, and gives the URL of its folder. */
  async join() {
    const master = await this.client.load(MASTER);
    return new URL(textOf(master).trim().split("\n").at(-1), master.url).href.replace("0.m3u8", "");
  }

  requests(kind) {
    return this.log.filter((request) => request.kind === kind);
  }

  #throttled(ms) {
    return Math.ceil((this.now + ms) / this.throttleMs) * this.throttleMs - this.now;
  }

  async #fetch(url, { headers = {}, signal, cache }) {
    if (url.startsWith("blob:")) throw new TypeError("the page's Content Security Policy forbids it");
    const { origin: site, pathname } = new URL(url);
    const kind = /master|ping/.exec(pathname)?.[0] ?? (pathname.endsWith(".m3u8") ? "playlist" : "segment");
    const request = {
      at: this.now,
      site,
      kind,
      url,
      headers,
      cache,
      range: headers.Range,
      bytes: 0,
      isOpen: true,
    };
    this.log.push(request);
    const aborted = new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
    aborted.catch(() => (request.isOpen = false));
    const wait = (ms) => (ms === Infinity ? aborted : Promise.race([this.sleep(ms), aborted]));
    const how = this.fault(request) ?? {};
    await wait(how.isSilent ? Infinity : (site === HOME ? 20 : 80) + (how.delayMs ?? 0));
    if (how.isDead) {
      request.isOpen = false;
      throw new TypeError("Failed to fetch");
    }

    const { status, body, head } = this.#answer(request, how);
    const pull = async (stream) => {
      const isHalfway = request.bytes > 0 && request.bytes >= body.length / 2;
      if (how.hangsHalfway && isHalfway) await wait(Infinity);
      request.isOpen = request.bytes < body.length && !(how.isCut && isHalfway);
      if (request.bytes >= body.length) return stream.close();
      if (!request.isOpen) throw new TypeError("network error");
      if (kind === "segment") {
        this.#linkFreeAt = Math.max(this.#linkFreeAt, this.now) + this.linkMs;
        await wait(Math.max(how.chunkMs ?? 1, this.#linkFreeAt - this.now));
      }
      const chunk = new Uint8Array(body.subarray(request.bytes, request.bytes + CHUNK));
      request.bytes += chunk.length;
      stream.enqueue(chunk);
    };
    const response = new Response(new ReadableStream({ pull }), {
      status,
      headers: { "Content-Length": body.length, ...head, ...how.headers },
    });
    return Object.defineProperty(response, "url", { value: url.replace(site, how.redirectTo ?? site) });
  }

  #answer({ kind, url, range }, how) {
    const text = (lines, head) => ({ status: how.status ?? 200, body: Buffer.from(lines), head });
    if (how.status || how.text) return text(how.text ?? "refused");
    if (kind === "ping") return text(JSON.stringify({ fresh: true, room: true, ...how.report }));
    if (kind === "master") {
      const lines = `#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\ns/token${++this.#sessions}/${this.event}/0.m3u8\n`;
      return text(lines, { "Tidewave-Backups": this.backups.join(", ") });
    }
    if (kind === "playlist") {
      const first = this.newest - 2 - (how.behind ?? 0);
      const entries = [0, 1, 2].map((index) => `#EXTINF:2.000,\n${nameOf(first + index)}\n`);
      return text(`#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:${first}\n${entries.join("")}`);
    }
    const right = contentOf(/\/p?0-(\d+)/.exec(url)[1]);
    const whole = how.isWrong ? right.map((byte) => byte ^ 1) : right;
    const head = { "Repr-Digest": `sha-256=:${sha256(right).toString("base64")}:` };
    if (!range || how.ignoresRange) return { status: 200, body: whole, head };
    const [first, last = whole.length - 1] = range.match(/\d+/g).map(Number);
    head["Content-Range"] = `bytes ${first}-${last}/${whole.length}`;
    return { status: 206, body: whole.subarray(first, last + 1), head };
  }
}

/** Reloads the playlist and loads its newest segment each round. It repeats a failure sooner than any real player. */
export async function watch(
  world,
  folder,
  untilMs,
  load = (url) => world.client.load(url, { timeoutMs: 10_000 }),
) {
  const seen = { numbers: [], segments: [], longestRoundMs: 0 };
  const insist = async (file) => {
    for (; world.now < untilMs; await world.sleep(100)) {
      const reply = await load(folder + file).catch(() => undefined);
      if (reply?.status === 200) return reply;
    }
  };
  while (world.now < untilMs) {
    const [began, round] = [world.now, world.sleep(SEGMENT_MS)];
    const playlist = await insist("0.m3u8");
    if (!playlist) break;
    const number = Number(/SEQUENCE:(\d+)/.exec(textOf(playlist))[1]) + 2;
    seen.numbers.push(number);
    const segment = await insist(nameOf(number));
    if (segment) seen.segments.push({ number, body: segment.body });
    seen.longestRoundMs = Math.max(seen.longestRoundMs, world.now - began);
    await round;
  }
  return seen;
}

/** A viewer who has played for a while, and whose requests so far are forgotten. */
export async function playing(options) {
  const world = new World(1, options);
  const folder = await world.run(world.join());
  await world.run(watch(world, folder, 6000));
  world.log.length = 0;
  const load = (file, asked) => world.run(world.client.load(folder + file, asked));
  const at = (site, how) => (world.fault = (request) => (request.site === site ? how : {}));
  const route = () => world.log.map(({ kind, site }) => `${kind} ${/\/\/(\w+)/.exec(site)[1]}`);
  return { world, folder, load, at, route };
}
