// A synthetic packager for origin.mjs. As a worker it publishes a channel of its own until it is told to stop, and
// reports how long each segment took, undisturbed by the load that the main thread makes.
import { randomBytes } from "node:crypto";
import { Agent, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";

export const LADDER = [0.4, 0.8, 1.6, 3, 5, 8];
const noise = randomBytes(2_000_000);

/** @typedef {{url: string, token: string, run: string}} Target `run` follows each channel's name in its URLs. */

export class Publisher {
  agent = new Agent({ keepAlive: true, maxFreeSockets: 10_000 });

  /** @param {Target} target */
  constructor(target) {
    this.target = target;
  }

  /**
   * Cheaper than fetch(), which would be the bottleneck.
   * @param {string} url
   * @param {Buffer | string} [body]
   * @returns {Promise<string>}
   */
  call(url, body) {
    const headers = { authorization: `Bearer ${this.target.token}` };
    return new Promise((resolve, reject) => {
      const outgoing = request(url, { agent: this.agent, headers, method: body ? "PUT" : "GET" }, (reply) => {
        let answer = "";
        reply.on("data", (part) => (answer += part));
        reply.on("end", () => (Number(reply.statusCode) < 300 ? resolve(answer) : reject(new Error(answer))));
      });
      outgoing.on("error", reject).end(body);
    });
  }

  /**
   * @param {string} channel
   * @param {string} path
   * @param {Buffer | string} body
   */
  put(channel, path, body) {
    return this.call(`${this.target.url}/ingest/${channel}${this.target.run}/${path}`, body);
  }

  /** @param {string} channel */
  master(channel) {
    const variants = LADDER.map((rate, rung) => `#EXT-X-STREAM-INF:BANDWIDTH=${rate * 1e6}\n${rung}.m3u8\n`);
    return this.put(channel, "master.m3u8", `#EXTM3U\n${variants.join("")}`);
  }

  /**
   * Gives the milliseconds that the segment and its playlist took.
   * @param {string} channel
   * @param {number} rung
   * @param {number} number
   * @param {{scale?: number, listed?: number}} shape The segment's share of the full size; the playlist's length.
   */
  async publish(channel, rung, number, { scale = 0.01, listed = 6 } = {}) {
    const segment = Buffer.concat(
      [Buffer.from(`${channel}/${rung}/${number} `), noise],
      LADDER[rung] * 250_000 * scale,
    );
    const first = Math.max(0, number + 1 - listed);
    let playlist = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
    for (let at = first; at <= number; at++) playlist += `#EXTINF:2,\n${rung}-${at}.ts\n`;
    const begun = performance.now();
    await this.put(channel, `${rung}-${number}.ts`, segment);
    await this.put(channel, `${rung}.m3u8`, playlist);
    return performance.now() - begun;
  }
}

if (parentPort) {
  const publisher = new Publisher(workerData.target);
  let stopped = false;
  parentPort.once("message", () => (stopped = true));
  await publisher.master(workerData.channel);
  const delays = [];
  for (let number = 0; !stopped; number++) {
    delays.push(
      ...(await Promise.all(LADDER.map((_, rung) => publisher.publish(workerData.channel, rung, number)))),
    );
    await sleep(100);
  }
  publisher.agent.destroy();
  parentPort.postMessage(delays);
}
