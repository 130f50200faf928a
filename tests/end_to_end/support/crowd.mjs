// Many simple viewers of a Stream, who note every refused connection, error and playlist that goes back.
import { Agent } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { ask, urlsIn } from "./edge.mjs";
import { until } from "./process.mjs";

export class Crowd {
  /** @type {string[]} */
  faults = [];
  /** @type {Set<string>} The URLs of edges that may fail. A viewer then asks another. */
  killed = new Set();
  requests = 0;
  /** In ms: of any one request, and from a segment's upload until a viewer had it. */
  slowest = { request: 0, segment: 0 };
  #stopping = false;
  /** @type {Promise<unknown>[]} */
  #tasks = [];

  /**
   * @param {import("node:test").TestContext} test
   * @param {import("./fleet.mjs").Stream} stream
   * @param {string[]} edges Their URLs.
   */
  constructor(test, stream, edges) {
    this.stream = stream;
    this.edges = edges;
    test.after(() => void (this.#stopping = true));
  }

  /** Every other viewer keeps its connections, and every third changes edge with each reload. @param {number} count */
  async watch(count) {
    for (let viewer = 0; viewer < count; ++viewer) {
      const master = `${this.edges[viewer % this.edges.length]}/live/match/master.m3u8?stay`;
      const { text } = await until("a session", async () => {
        const reply = await ask(master);
        return reply.status === 200 && reply;
      });
      const agent = viewer % 4 < 2 ? new Agent({ keepAlive: true }) : false;
      this.#repeat(500, this.#viewer(new URL(urlsIn(text, master)[0]), agent, viewer % 3 === 0));
    }
  }

  /** Ten newcomers a second must each be sent to an edge. @param {string} router Its URL. */
  arriveAt(router) {
    this.#repeat(
      100,
      async () => void (await this.#get(new URL(`${router}/live/match/master.m3u8`), false, 302)),
    );
  }

  async leave() {
    this.#stopping = true;
    await Promise.all(this.#tasks);
  }

  /** @param {URL} url @param {Agent | false} agent @param {boolean} hops */
  #viewer(url, agent, hops) {
    /** @type {Map<number, string>} */
    const names = new Map();
    let [first, next] = [0, this.stream.segments.length];
    return async () => {
      if (hops) url.host = this.#edgeAfter(url);
      const { text } = await this.#get(url, agent);
      const sequence = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]);
      const listed = text.split("\n").filter((line) => /^[^#]/.test(line));
      if (sequence < first || names.has(sequence + listed.length)) throw new Error(`${url} went back`);
      first = sequence;
      for (const [index, name] of listed.entries()) {
        const number = sequence + index;
        if ((names.get(number) ?? name) !== name) throw new Error(`${url} changed entry ${number}`);
        names.set(number, name);
        if (number < next) continue;
        const { body } = await this.#get(new URL(name, url), agent);
        const { bytes, at } = this.stream.segments[next++];
        if (!body.equals(bytes)) throw new Error(`${url} has other bytes for ${number}`);
        this.slowest.segment = Math.max(this.slowest.segment, performance.now() - at);
      }
      const awaitedSince = this.stream.segments[next]?.at ?? Infinity;
      this.slowest.segment = Math.max(this.slowest.segment, performance.now() - awaitedSince);
    };
  }

  /** @param {URL} url */
  #edgeAfter(url) {
    return new URL(this.edges[(this.edges.indexOf(url.origin) + 1) % this.edges.length]).host;
  }

  /** @param {URL} url @param {Agent | false} agent */
  async #get(url, agent, expected = 200) {
    const began = performance.now();
    const reply = await ask(url.href, { agent }).catch((error) => {
      if (this.killed.has(url.origin)) url.host = this.#edgeAfter(url);
      // As every client does if the server closes an idle connection just as a request leaves.
      else if (!agent || !["ECONNRESET", "EPIPE"].includes(error.code)) throw new Error(`${url}: ${error}`);
      return ask(url.href);
    });
    ++this.requests;
    this.slowest.request = Math.max(this.slowest.request, performance.now() - began);
    if (reply.status !== expected) throw new Error(`${url}: ${reply.status} ${reply.text}`);
    return reply;
  }

  /** @param {number} pause @param {() => Promise<void>} step */
  #repeat(pause, step) {
    const repeat = async () => {
      for (; !this.#stopping; await sleep(pause))
        await step().catch((error) => this.faults.push(`${new Date().toISOString()} ${error}`));
    };
    this.#tasks.push(repeat());
  }
}
