// What the checks need to know about a record: what was published, what was listed, and what was faulty when.
import { parseMedia } from "./playlist.mjs";
import { BANDWIDTHS } from "./stage.mjs";

/** @import { Get, Made, Run, Span } from "./types.js" */

/** A fault's victim may need this long to be of use again, where the record has no repair to say so. */
const SETTLE_MS = { origin: 5000, shield: 1000, edge: 0 };
/** Time to resume after more faults than the promises cover. */
const RESUME_MS = 12_000;
/** Uploads that take longer may find a stand-in listed in their place. */
const PROMPT_MS = 2000;

/** @param {Span} span @param {number} t @param {number} end */
export const overlaps = (span, t, end) => span.t <= end && span.end >= t;

/** @template T, Key @param {Iterable<T>} items @param {(item: T) => Key} keyOf */
export function groupBy(items, keyOf) {
  /** @type {Map<Key, T[]>} */
  const groups = new Map();
  for (const item of items) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item]);
  return groups;
}

/** @param {Made} made */
export const nameOf = ({ channel, rendition, slot, sha }) =>
  `${channel} v${rendition} slot ${slot} (${sha.slice(0, 16)})`;

/** The folder that an event's playlists and segments share. @param {Get} get */
export const eventOf = ({ path }) => path.replace(/[^/]*$/, "");

/** @param {Get} get */
export const replyOf = (get) => `${get.edge} gave a ${get.who} ${get.status} ${get.body} for ${get.path}`;

export class History {
  /** When each segment was acknowledged as published. @type {Map<Made, number>} */
  published = new Map();
  /** When each segment that came on time had been both stored and announced. @type {Map<Made, number>} */
  owed = new Map();
  /** Those segments, and the ones on time whose playlist had the words of an earlier one. @type {Set<Made>} */
  prompt = new Set();
  /** When the first upload of each segment began. @type {Map<string, number>} */
  firstSent = new Map();
  /** Where and when each checksum was first listed, in its own rendition. @type {Map<string, Get>} */
  firstListed = new Map();
  /** The last take that any rendition of each event lists. @type {Map<string, number>} */
  lastTakes = new Map();

  /** @param {Run} run */
  constructor(run) {
    this.run = run;
    this.setup = run.setup[0];
    /** By the checksum in a URL. */
    this.made = new Map(run.made.map((made) => [made.sha.slice(0, 16), made]));
    /** The checksum of each init segment, and when it was last of use. */
    this.inits = new Map(
      run.made.flatMap((made) =>
        made.init ? [[made.init.slice(0, 16), { sha: made.init, t: made.t }]] : [],
      ),
    );
    const lists = new Map(run.text.map(({ id, text }) => [id, parseMedia(text)]));
    /** Playlist replies, in the order of their arrival. */
    this.playlists = run.get
      .filter((get) => get.what === "playlist" && get.status === 200)
      .map((get) => ({ get, list: lists.get(get.body) ?? parseMedia("") }))
      .sort((a, b) => a.get.end - b.get.end);
    /** The first reply with each text of each playlist. */
    this.versions = [...groupBy(this.playlists, ({ get }) => get.path + get.body).values()].map(
      ([first]) => first,
    );
    this.masters = run.get.filter(({ what, status }) => what === "master" && status);
    const lowered = run.get.filter((get) => get.lowered);
    /** For each second, a reply with each ceiling that an edge reported. */
    this.lowered = [...groupBy(lowered, (get) => `${Math.round(get.t / 1000)} ${get.lowered}`).values()].map(
      ([first]) => first,
    );
    this.faulty = this.#findFaulty();
    this.beyond = this.#findBeyond();
    this.#findPublished();
    for (const { get, list } of this.versions) {
      for (const { checksum } of list.entries) {
        const own = this.made.get(checksum)?.rendition === get.rendition;
        if (own && !this.firstListed.has(checksum)) this.firstListed.set(checksum, get);
      }
      const takes = list.entries.map(({ checksum }) => this.made.get(checksum)?.take ?? 0);
      this.lastTakes.set(eventOf(get), Math.max(this.lastTakes.get(eventOf(get)) ?? 0, ...takes));
    }
  }

  /** @param {string} role */
  names(role) {
    return this.setup.nodes.filter((node) => node.role === role).map((node) => node.name);
  }

  /** @param {string} [sha] A whole SHA-256, or the part of it in a URL. */
  segment(sha = "") {
    return this.made.get(sha.slice(0, 16));
  }

  /** The name that a segment was uploaded under, without its ending. @param {Made} segment */
  fileOf({ channel, rendition, slot, take }) {
    const first = this.run.made.find((one) => one.channel === channel && one.take === take);
    return `v${rendition}_${slot - Number(first?.slot)}`;
  }

  /** Whether the promises covered all of this time. @param {number} t @param {number} end */
  covered(t, end) {
    return !this.beyond.some((span) => overlaps(span, t, end));
  }

  /** @param {string} node @param {number} t @param {number} end */
  sound(node, t, end) {
    return !this.faulty.some((span) => span.node === node && overlaps(span, t, end));
  }

  /** Whether a ceiling may have hidden a segment that was published then. @param {Made} segment @param {number} t */
  hidden({ rendition, init }, t) {
    const under = this.lowered.filter(({ lowered }) => Number(lowered) < BANDWIDTHS[rendition]);
    return rendition > (init ? 1 : 0) && under.some((get) => Math.abs(get.t - t) < 5000);
  }

  #findFaulty() {
    return this.run.fault.flatMap(({ t, end, kind, nodes }) =>
      nodes.map((node) => {
        const role = this.setup.nodes.find(({ name }) => name === node)?.role;
        if (!role) throw new Error(`A fault names ${node}, which is not in the cluster`);
        const repair = this.run.repair.find((one) => one.node === node && Math.abs(one.t - end) < 100);
        return { t, end: repair?.end ?? end + SETTLE_MS[role], kind, node, role };
      }),
    );
  }

  /** Times with two origins or two shields faulty. */
  #findBeyond() {
    const inner = this.faulty.filter(({ role }) => role !== "edge");
    return inner.flatMap((a) =>
      inner
        .filter((b) => a.role === b.role && a.node < b.node && overlaps(a, b.t, b.end))
        .map((b) => ({ t: Math.max(a.t, b.t), end: Math.min(a.end, b.end) + RESUME_MS })),
    );
  }

  /**
   * A playlist's 200, or its 2xx when all that it lists had been acknowledged, publishes its newest segment.
   * It also publishes older ones, unless they came so late that something may stand in for them.
   */
  #findPublished() {
    const [stored, announced, told] = [new Map(), new Map(), new Map()];
    for (const { t, shas } of this.run.put.filter(({ what }) => what === "segment"))
      this.firstSent.set(shas[0], Math.min(t, this.firstSent.get(shas[0]) ?? Infinity));
    const isPrompt = (/** @type {Made} */ { sha, t }) =>
      Math.max(stored.get(sha), announced.get(sha)) < t + PROMPT_MS;
    for (const put of [...this.run.put].sort((a, b) => a.end - b.end)) {
      if (put.status < 200 || put.status > 299) continue;
      const first = put.what === "segment" ? stored : announced;
      for (const sha of put.shas) if (!first.has(sha)) first.set(sha, put.end);
      if (put.what !== "playlist" || put.echo) continue;
      for (const sha of put.shas) if (!told.has(sha)) told.set(sha, put.end);
      if (put.status !== 200 && !put.shas.every((sha) => stored.get(sha) < put.t)) continue;
      for (const sha of put.shas) {
        const made = this.made.get(sha.slice(0, 16));
        if (!made || this.published.has(made) || !(Number(this.firstSent.get(sha)) < put.end)) continue;
        if (isPrompt(made) || sha === put.shas.at(-1)) this.published.set(made, put.end);
      }
    }
    for (const made of this.run.made) {
      const t = Math.max(stored.get(made.sha), told.get(made.sha));
      if (t < made.t + PROMPT_MS) this.owed.set(made, t);
      if (isPrompt(made)) this.prompt.add(made);
    }
  }
}
