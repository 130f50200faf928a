// Follows a channel's playlists and its MPD, fetches all that they list, and notes what each file holds.
import { Session, download, readPlaylist } from "../support/viewer.mjs";
import { readSegment } from "./containers.mjs";

/**
 * @typedef {{start?: number, pictures: number[]}} Content
 * @typedef {Content & {length: number, breaks: boolean, date?: number}} Entry
 * @typedef {{url: string, init: string, start: number, length: number}} DashSegment
 */

/** @param {string} text @param {string} name */
const attribute = (text, name) => RegExp(`\\s${name}="([^"]*)"`).exec(text)?.[1]?.replaceAll("&amp;", "&");

/**
 * The segments of each representation of each period.
 * @param {string} mpd
 * @param {string} url
 * @returns {DashSegment[][]}
 */
function timelinesOf(mpd, url) {
  return [...mpd.matchAll(/<SegmentTemplate[^]*?<\/SegmentTemplate>/g)].map(([template]) => {
    const scale = Number(attribute(template, "timescale") ?? 1);
    const init = new URL(`${attribute(template, "initialization")}`, url).href;
    let number = Number(attribute(template, "startNumber") ?? 1);
    let time = 0;
    return [...template.matchAll(/<S\s[^>]*>/g)].flatMap(([run]) => {
      const ticks = Number(attribute(run, "d"));
      time = Number(attribute(run, "t") ?? time);
      return Array.from({ length: 1 + Number(attribute(run, "r") ?? 0) }, () => {
        const name = `${attribute(template, "media")}`
          .replace("$Number$", `${number++}`)
          .replace("$Time$", `${time}`);
        const start = time / scale;
        time += ticks;
        return { url: new URL(name, url).href, init, start, length: ticks / scale };
      });
    });
  });
}

export class Viewer {
  /** @type {Set<string>} */
  faults = new Set();
  /** @type {Map<number, Entry>[]} By playlist, the video's first, and then by number. */
  playlists = [];
  /** @type {Map<string, DashSegment[]>} Each that an MPD has had. */
  timelines = new Map();
  /** @type {Map<string, Content>} By URL. */
  dashFiles = new Map();
  /** @type {string[]} */
  #urls = [];
  /** @type {string | undefined} */
  #mpdUrl;
  /** @type {Map<string, Buffer>} */
  #inits = new Map();

  /** @param {import("./feed.mjs").Film} film */
  constructor(film) {
    this.film = film;
  }

  /** @param {string} masterUrl @param {string} [mpdUrl] */
  async join(masterUrl, mpdUrl) {
    this.#urls = (await Session.join(masterUrl)).all.map(({ url }) => url);
    this.playlists = this.#urls.map(() => new Map());
    this.#mpdUrl = mpdUrl;
  }

  async reload() {
    const work = this.#urls.map((url, index) => this.#readEntries(url, this.playlists[index]));
    if (this.#mpdUrl) work.push(this.#readMpd(this.#mpdUrl));
    await Promise.all(work.map((each) => each.catch((error) => this.#noteFailure(error))));
  }

  /** The video's entries, after all of the clip has been fetched. None if there is no such clip. @param {string} url */
  async clip(url) {
    const reply = await fetch(url);
    await reply.arrayBuffer();
    if (reply.status === 404) return [];
    const { all } = new Session(await readPlaylist(url));
    const lists = all.map(() => /** @type {Map<number, Entry>} */ (new Map()));
    await Promise.all(all.map((each, index) => this.#readEntries(each.url, lists[index])));
    return [...lists[0].values()];
  }

  /** @param {unknown} error */
  #noteFailure(error) {
    this.faults.add(`URL: ${`${error}`.split("\n")[0].replace(/^.*?http:\S*(\/[^/\s]+\/[^/\s]+)/, "$1")}`);
  }

  /** @param {string} url @param {string} [initUrl] @returns {Promise<Content>} */
  async #read(url, initUrl) {
    try {
      if (initUrl && !this.#inits.has(initUrl)) this.#inits.set(initUrl, await download(initUrl));
      const { start, marks } = readSegment(await download(url), this.#inits.get(`${initUrl}`));
      return { start, pictures: marks.flatMap((mark) => this.film.numbers.get(mark) ?? []) };
    } catch (error) {
      this.#noteFailure(error);
      return { pictures: [] };
    }
  }

  /** @param {string} url @param {Map<number, Entry>} entries */
  async #readEntries(url, entries) {
    const { segments, mediaSequence = 0, text } = await readPlaylist(url);
    const tagsOfEach = text.split(/^[^#\n].*\n/m);
    for (const [index, { uri, map, duration, discontinuity }] of segments.entries()) {
      if (entries.has(mediaSequence + index)) continue;
      const date = /PROGRAM-DATE-TIME:(.*)/.exec(tagsOfEach[index])?.[1];
      const before = discontinuity ? undefined : entries.get(mediaSequence + index - 1);
      const content = tagsOfEach[index].includes("#EXT-X-GAP\n")
        ? { pictures: [] }
        : await this.#read(new URL(uri, url).href, map && new URL(map.uri, url).href);
      entries.set(mediaSequence + index, {
        ...content,
        length: duration,
        breaks: discontinuity === true,
        date: date ? Date.parse(date) / 1000 : before?.date && before.date + before.length,
      });
    }
  }

  /** @param {string} url */
  async #readMpd(url) {
    const reply = await fetch(url);
    const text = await reply.text();
    // DASH may begin a little after HLS. That it begins is shown by the pictures that it has.
    if (!reply.ok && this.timelines.size === 0) return;
    if (!reply.ok) throw new Error(`the MPD got ${reply.status}`);
    this.#mpdUrl = reply.url;
    for (const timeline of timelinesOf(text, reply.url)) {
      this.timelines.set(JSON.stringify(timeline), timeline);
      for (const each of timeline) {
        if (!this.dashFiles.has(each.url))
          this.dashFiles.set(each.url, await this.#read(each.url, each.init));
      }
    }
  }
}
