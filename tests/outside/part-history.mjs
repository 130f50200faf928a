// What the checks of parts need to know about the low-latency channel. One session made all of its requests.
import { follow } from "./playlist.mjs";

/** @import { Chunk, Get, Run } from "./types.js" */
/** @typedef {ReturnType<typeof import("./playlist.mjs").parseMedia>} List */

export class PartHistory {
  /** The first listing of each part, by playlist, number and index, and until when it was surely listed. @type {Map<string, { get: Get, part: List["parts"][0], path: string, until: number }>} */
  listed = new Map();
  /** The first listing of each segment, by playlist and number. @type {Map<string, { get: Get, entry: List["entries"][0] }>} */
  entries = new Map();

  /** @param {Run} run @param {Map<string, List>} lists By the id of their text. */
  constructor(run, lists) {
    /** By the checksum of their own bytes. */
    this.chunks = new Map(run.chunk.map((chunk) => [chunk.sha.slice(0, 16), chunk]));
    /** By the checksum of the segment that would end with them. */
    this.ends = new Map(run.chunk.map((chunk) => [chunk.soFar.slice(0, 16), chunk]));
    /** Low-latency playlists, in the order of their arrival. */
    this.playlists = run.partGet
      .filter(({ what, status }) => what === "playlist" && status === 200)
      .map((get) => ({ get, list: /** @type {List} */ (lists.get(get.body)) }))
      .sort((a, b) => a.get.end - b.get.end);
    // Those before the first part belong to sessions that were given up.
    this.playlists.splice(
      0,
      this.playlists.findIndex(({ list }) => list.parts.length),
    );
    for (const { get, list } of this.playlists) {
      for (const part of list.parts) {
        const key = `${get.path} ${part.number}.${part.index}`;
        const listing = this.listed.get(key) ?? { get, part, path: follow(get.path, part.uri), until: 0 };
        this.listed.set(key, { ...listing, until: Math.max(listing.until, get.t) });
      }
      for (const entry of list.entries) {
        const key = `${get.path} ${entry.number}`;
        if (!this.entries.has(key)) this.entries.set(key, { get, entry });
      }
    }
  }
}
