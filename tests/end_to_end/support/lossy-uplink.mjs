// Stands between ffmpeg and an origin, and loses chosen uploads. A test need not then kill ffmpeg at just the right time.
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";

import { until } from "./process.mjs";

/** It knows a track's files by their names: "r2_.m3u8", and segments such as "r2_17.m4s". */
export class LossyUplink {
  url = "";
  /** @type {number[]} By track, the number of the newest segment that the origin has seen listed. */
  #listed = [];
  /** @type {(track: number, number: number, isPlaylist: boolean) => boolean} */
  #loses = () => false;
  #queue = Promise.resolve();

  /**
   * @param {import("node:test").TestContext} test
   * @param {import("./cluster.mjs").Cluster} cluster
   */
  static async open(test, cluster) {
    const uplink = new LossyUplink();
    const server = createServer((request, reply) => {
      const forward = (/** @type {Buffer} */ body) => {
        uplink.#queue = uplink.#queue.then(() => uplink.#pass(cluster, `${request.url}`.slice(1), body));
        reply.end();
      };
      buffer(request).then(forward, () => {});
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    test.after(() => server.close());
    uplink.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
    return uplink;
  }

  /**
   * @param {import("./cluster.mjs").Cluster} cluster
   * @param {string} path
   * @param {Buffer} body
   */
  async #pass(cluster, path, body) {
    const isPlaylist = path.endsWith("_.m3u8");
    const newest = /r(\d+)_(\d+)\.\w+\s*$/.exec(isPlaylist ? body.toString() : path);
    const [track, number] = [Number(newest?.[1]), Number(newest?.[2])];
    if (newest && this.#loses(track, number, isPlaylist)) return;
    // Browsers decode AAC's Main profile, but take only a master that calls it LC.
    if (path.endsWith("master.m3u8")) body = Buffer.from(`${body}`.replaceAll("mp4a.40.1", "mp4a.40.2"));
    // The cluster is gone before ffmpeg when the test ends.
    await cluster.put(path, body).catch(() => {});
    if (newest && isPlaylist) this.#listed[track] = number;
  }

  /** A number of which no track has uploaded anything. */
  get #unsent() {
    return Math.max(...this.#listed) + 2;
  }

  /**
   * Loses segments in a row, and returns once the next is listed.
   * @param {number} loser
   */
  async loseSegment(loser, count = 1) {
    const lost = Array.from({ length: count }, (_, index) => this.#unsent + index);
    this.#loses = (track, number, isPlaylist) => track === loser && lost.includes(number) && !isPlaylist;
    await until("the segment after the lost ones", () => this.#listed[loser] >= lost[0] + count);
  }

  /**
   * Returns once these tracks have stopped one segment before the others. Nothing later passes until `mend`.
   * @param {number[]} short
   */
  async cutLeavingShort(short) {
    const cut = this.#unsent;
    const lastOf = (/** @type {number} */ track) => (short.includes(track) ? cut - 1 : cut);
    this.#loses = (track, number) => number > lastOf(track);
    await until("the last segments", () => this.#listed.every((number, track) => number === lastOf(track)));
  }

  async mend() {
    await this.#queue;
    this.#loses = () => false;
  }
}
