// For tests of an edge's own HTTP: a channel of random bytes, and a client that hides nothing.
import assert from "node:assert/strict";
import { createCipheriv, randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { buffer } from "node:stream/consumers";

import { until } from "./process.mjs";

/** @typedef {import("./cluster.mjs").Cluster} Cluster */

/**
 * Neither decodes the body nor adds a header, and uses a new connection.
 * @param {string} url
 * @param {import("node:https").RequestOptions} [options]
 */
export async function ask(url, options = {}) {
  /** @type {import("node:http").IncomingMessage} */
  const reply = await new Promise((resolve, reject) =>
    (url.startsWith("https:") ? https : http)
      .request(url, { agent: false, ...options }, resolve)
      .on("error", reject)
      .end(),
  );
  const body = await buffer(reply);
  return { status: reply.statusCode, headers: reply.headers, body, text: body.toString() };
}

/**
 * The URLs in the text of a playlist that came from `url`.
 * @param {string} text
 * @param {string} url
 */
export function urlsIn(text, url) {
  return text.split("\n").flatMap((line) => (/^[^#]/.test(line) ? new URL(line, url).href : []));
}

/**
 * Fetches a playlist, and gives the URLs that it lists.
 * @param {string} url
 */
export async function listed(url) {
  const { status, text } = await ask(url);
  assert.equal(status, 200, text);
  return urlsIn(text, url);
}

/**
 * Changes a file in the cluster's folder, and has the nodes read it.
 * @param {Cluster} cluster
 * @param {string} file
 * @param {(text: string) => string} change
 */
export async function editAndReload(cluster, file, change) {
  const path = cluster.workspace.path(`cluster/${file}`);
  await writeFile(path, change(await readFile(path, "utf8")));
  await cluster.command("reload");
}

/**
 * @param {import("./cluster.mjs").Node} edge
 * @returns {{client: string, session: string, sub: string, path: string}[]}
 */
export function accessLog(edge) {
  return (edge.log.match(/^\{.*"message":"request".*\}$/gm) ?? []).map((line) => JSON.parse(line));
}

/** A channel with one rendition. */
export class RandomChannel {
  /** @type {Buffer[]} */
  segments = [];
  #packager;
  /** @type {Buffer | undefined} */
  #key;

  /**
   * @param {Cluster} cluster
   * @param {string} name
   * @param {string[]} head Tags for the top of each playlist.
   */
  constructor(cluster, name, head) {
    this.cluster = cluster;
    this.name = name;
    this.#packager = cluster.packager(name, {
      tags: (_rendition, _number, isFirst) => (isFirst ? head : []),
    });
  }

  /**
   * Every edge knows the channel on return.
   * @param {Cluster} cluster
   * @param {"clear" | "encrypted"} [kind]
   */
  static async start(cluster, name = "match", segments = 3, kind = "clear") {
    const head = kind === "encrypted" ? ['#EXT-X-KEY:METHOD=AES-128,URI="low.key"'] : [];
    const channel = new RandomChannel(cluster, name, head);
    if (kind === "encrypted") {
      channel.#key = randomBytes(16);
      await channel.#packager.put("low.key", channel.#key);
    }
    await channel.#packager.putMaster({ low: 400_000 });
    while (channel.segments.length < segments) await channel.publish();
    for (const edge of cluster.edges) {
      await until("the channel to go on the air", async () => {
        const { status } = await ask(cluster.masterUrl(name, edge), { method: "HEAD" });
        return status !== 404;
      });
    }
    return channel;
  }

  async publish() {
    const number = this.segments.push(this.#nextSegment()) - 1;
    await this.#packager.publish("low", number, this.segments[number]);
  }

  /** It has 100,000 bytes, also with padding. */
  #nextSegment() {
    if (!this.#key) return randomBytes(100_000);
    const iv = Buffer.from(this.segments.length.toString(16).padStart(32, "0"), "hex");
    const cipher = createCipheriv("aes-128-cbc", this.#key, iv);
    return Buffer.concat([cipher.update(randomBytes(99_984)), cipher.final()]);
  }

  /**
   * Starts a session, and waits until its playlist has the newest segment.
   * @param {string} [masterUrl]
   */
  async join(masterUrl = this.cluster.masterUrl(this.name)) {
    const [playlist] = await listed(masterUrl);
    const segment = await until("the newest segment", async () =>
      (await listed(playlist)).find((url) => url.includes(`/0-${this.segments.length - 1}-`)),
    );
    return { playlist, segment, bytes: this.segments[this.segments.length - 1] };
  }
}
