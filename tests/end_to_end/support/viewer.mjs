// A viewer that keeps a record. It reads playlists with video.js's parser, a second opinion on what edges write.
import assert from "node:assert/strict";
import { Parser } from "m3u8-parser";

import { until } from "./process.mjs";

/**
 * @typedef {import("m3u8-parser").Manifest & {url: string, text: string}} Playlist
 * @typedef {import("m3u8-parser").Segment & {number: number, url: string, bytes: Buffer}} Entry
 */

/** @param {string | URL} url */
export async function download(url) {
  const reply = await fetch(url);
  const bytes = Buffer.from(await reply.arrayBuffer());
  assert.equal(reply.status, 200, `${url}: ${bytes.subarray(0, 200)}`);
  return bytes;
}

/**
 * Fails if the parser has anything to complain of.
 * @param {string} url
 * @returns {Promise<Playlist>}
 */
export async function readPlaylist(url) {
  const text = (await download(url)).toString();
  const parser = new Parser();
  /** @type {string[]} */
  const complaints = [];
  for (const kind of ["warn", "error"]) parser.on(kind, ({ message }) => complaints.push(message));
  parser.push(text);
  parser.end();
  assert.deepEqual(complaints, [], text);
  return { ...parser.manifest, url, text };
}

/** One media playlist, followed through its reloads. */
export class Rendition {
  /** @type {Entry[]} Every entry that it has listed. */
  entries = [];
  /** @type {Playlist | undefined} */
  playlist;

  /** @param {string} url */
  constructor(url) {
    this.url = url;
  }

  get ended() {
    return this.playlist?.endList === true;
  }

  /** The numbers that have a discontinuity before them. */
  get discontinuities() {
    return this.entries.filter((entry) => entry.discontinuity).map((entry) => entry.number);
  }

  /** Fetches what is new, and checks that nothing else has changed. */
  async reload() {
    const playlist = await readPlaylist(this.url);
    const { mediaSequence = 0, segments } = playlist;
    assert.ok(mediaSequence >= (this.playlist?.mediaSequence ?? 0), "the first number fell");
    assert.ok(mediaSequence + segments.length > (this.entries.at(-1)?.number ?? 0), "the last number fell");
    assert.ok(playlist.endList || !this.ended, "the end marker went away");
    assert.equal(playlist.targetDuration, (this.playlist ?? playlist).targetDuration);
    this.playlist = playlist;
    for (const [index, segment] of segments.entries()) await this.#take(segment, mediaSequence + index);
  }

  /**
   * @param {import("m3u8-parser").Segment} segment
   * @param {number} number
   */
  async #take(segment, number) {
    const known = this.entries.find((entry) => entry.number === number);
    if (known) return assert.deepEqual([segment.uri, segment.timeline], [known.uri, known.timeline]);
    const url = new URL(segment.uri, this.url).href;
    this.entries.push({ ...segment, number, url, bytes: await download(url) });
  }
}

export class Session {
  /** @param {Playlist} master */
  constructor(master) {
    const follow = (/** @type {{uri?: string}[]} */ listed) => {
      const uris = new Set(listed.flatMap(({ uri }) => uri ?? []));
      return [...uris].map((uri) => new Rendition(new URL(uri, master.url).href));
    };
    const group = (/** @type {string} */ type) =>
      Object.values(master.mediaGroups?.[type] ?? {}).flatMap(Object.values);
    this.master = master;
    this.variants = follow(master.playlists ?? []);
    this.audio = follow(group("AUDIO"));
    this.subtitles = follow(group("SUBTITLES"));
    this.all = [...this.variants, ...this.audio, ...this.subtitles];
  }

  /**
   * Waits until the channel admits viewers.
   * @param {string} masterUrl
   */
  static async join(masterUrl) {
    return new Session(await until("the channel to admit a viewer", () => readPlaylist(masterUrl)));
  }

  /**
   * Reloads every playlist until each satisfies `done`. Any error or broken rule fails at once.
   * @param {string} what
   * @param {(rendition: Rendition) => boolean} done
   */
  async watchUntil(what, done) {
    /** @type {unknown} */
    let failure;
    await until(what, async () => {
      await Promise.all(this.all.map((rendition) => rendition.reload())).catch((error) => (failure = error));
      return failure !== undefined || this.all.every(done);
    });
    if (failure) throw failure;
  }

  /** @param {number} count */
  async watchMore(count) {
    const goal = Math.max(...this.all.map((rendition) => rendition.entries.length)) + count;
    await this.watchUntil(`${count} more segments`, (rendition) => rendition.entries.length >= goal);
  }

  async watchToEnd() {
    await this.watchUntil("the end", (rendition) => rendition.ended);
  }
}
