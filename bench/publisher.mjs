// The ladder and the connections that origin.mjs gives to the tests' packager. As a worker it publishes a channel of its
// own until it is told to stop, and reports how long each segment took, undisturbed by the main thread's load.
import { randomBytes } from "node:crypto";
import { Agent, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";

import { Packager } from "../tests/end_to_end/support/packager.mjs";

export const LADDER = [0.4, 0.8, 1.6, 3, 5, 8];
export const LISTED = 6;
const noise = randomBytes(2_000_000);

/** @typedef {{url: string, token: string}} Target */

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

  /** @param {string} channel */
  #packager(channel, listed = LISTED) {
    const folder = `${this.target.url}/ingest/${channel}@main.1`;
    return new Packager((file, body) => this.call(`${folder}/${file}`, body), {
      listed,
      file: (rung, number) => `${rung}-${number}.ts`,
    });
  }

  /** @param {string} channel */
  master(channel) {
    return this.#packager(channel).putMaster(
      Object.fromEntries(LADDER.map((rate, rung) => [rung, rate * 1e6])),
    );
  }

  /**
   * Gives the milliseconds that the segment and its playlist took.
   * @param {string} channel
   * @param {number} rung
   * @param {number} number
   * @param {{scale?: number, listed?: number, isListed?: boolean}} shape The segment's share of the full size; the
   *   playlist's length; whether it is sent.
   */
  async publish(channel, rung, number, { scale = 0.01, listed, isListed = true } = {}) {
    const segment = Buffer.concat(
      [Buffer.from(`${channel}/${rung}/${number} `), noise],
      LADDER[rung] * 250_000 * scale,
    );
    const packager = this.#packager(channel, listed);
    if (isListed) return packager.publish(`${rung}`, number, segment);
    await packager.putSegment(`${rung}`, number, segment);
    return 0;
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
