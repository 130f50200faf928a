// What the checks need to know about a record: what was published, what was listed, and what was faulty when.
import { PartHistory } from "./part-history.mjs";
import { parseMedia } from "./playlist.mjs";
import { BANDWIDTHS, SEGMENT_MS } from "./stage.mjs";

/** @import { Get, Made, Run, Span } from "./types.js" */

/** @typedef {{ get: Get, number: number, shown: Made }} Listing */

/** A fault's victim may need this long to be of use again, where the record has no repair to say so. */
const SETTLE_MS = { origin: 5000, shield: 1000, edge: 0, router: 0 };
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

/** How many of the sorted `times` are before `t`. @param {Float64Array} times @param {number} t */
export function countBefore(times, t) {
  let [low, high] = [0, times.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    [low, high] = times[middle] < t ? [middle + 1, high] : [low, middle];
  }
  return low;
}

/** A quick test of whether any of the spans overlaps a time. @param {Span[]} spans */
function during(spans) {
  const sorted = [...spans].sort((a, b) => a.t - b.t);
  const starts = Float64Array.from(sorted, ({ t }) => t);
  let latest = -Infinity;
  const ends = sorted.map(({ end }) => (latest = Math.max(latest, end)));
  return (/** @type {number} */ t, /** @type {number} */ end) =>
    ends[countBefore(starts, end + 0.001) - 1] >= t;
}

/** @param {Made} made */
export const nameOf = ({ channel, rendition, slot, sha }) =>
  `${channel} v${rendition} slot ${slot} (${sha.slice(0, 16)})`;

/** The folder that an event's playlists and segments share. @param {Get} get */
export const eventOf = ({ path }) => path.replace(/[^/]*$/, "");

/** @param {Get} get */
export const replyOf = (get) => `${get.edge} gave a ${get.who} ${get.status} ${get.body} for ${get.path}`;

/** An edge with only these faults is live: it runs and can reach a shield. */
const LEAVES_LIVE = /one-link|from-site|clock/;
const LEAVES_REACHABLE = /^cut-|lossy|clock/;
/** A node that is asked to stop finishes its replies. */
const ORDERLY = /drain|terminate|upgrade|restart/;

export class History {
  /** When each segment was acknowledged as published. @type {Map<Made, number>} */
  published = new Map();
  /** When each segment that came on time had been both stored and announced. @type {Map<Made, number>} */
  owed = new Map();
  /** Those segments, and the ones on time of a source that may be standing by. @type {Set<Made>} */
  prompt = new Set();
  /** When the packager began the last upload that a segment needed, of those that got a 2xx. @type {Map<Made, number>} */
  handedIn = new Map();
  /** When the first upload of each segment began. @type {Map<string, number>} */
  firstSent = new Map();
  /** Where and when each checksum was first listed, in its own rendition. @type {Map<string, Get>} */
  firstListed = new Map();
  /** The last take that any rendition of each event lists. @type {Map<string, number>} */
  lastTakes = new Map();
  /** Where each slot was first listed in each rendition's playlist, and with whose segment. @type {Map<string, Listing[]>} */
  #listings = new Map();
  #faults;
  #beyond;
  #sites;
  #ceilings;
  /** @type {Map<string, { spans: Span[], during: ReturnType<typeof during> }>} */
  #outages = new Map();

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
    this.parts = new PartHistory(run, lists);
    /** Playlist replies, in the order of their arrival. */
    this.playlists = run.get
      .filter((get) => get.what === "playlist" && get.status === 200)
      .map((get) => ({ get, list: lists.get(get.body) ?? parseMedia("") }))
      .sort((a, b) => a.get.end - b.get.end);
    /** The first reply with each text of each playlist. */
    this.versions = [...groupBy(this.playlists, ({ get }) => get.path).values()]
      .flatMap((replies) => [...groupBy(replies, ({ get }) => get.body).values()].map(([first]) => first))
      .sort((a, b) => a.get.end - b.get.end);
    this.oneSite = new Set(this.setup.nodes.map(({ site }) => site).filter(Boolean)).size <= 1;
    /** Requests that may take a place. */
    this.direct = [...run.get, ...run.partGet].filter(({ to }) => !to);
    this.masters = run.get.filter(({ what, status }) => what === "master" && status);
    const sites = new Map(this.setup.nodes.map(({ name, site }) => [name, site]));
    this.#sites = new Map(
      this.masters
        .filter(({ status }) => status === 200)
        .map(({ session, edge }) => [session, sites.get(edge)]),
    );
    /** Replies in which an edge reported a ceiling. */
    this.lowered = run.get.filter((get) => get.lowered);
    this.#ceilings = [...groupBy(this.lowered, (get) => Number(get.lowered))].map(([bandwidth, gets]) => ({
      bandwidth,
      during: during(gets),
    }));
    this.faulty = this.#findFaulty();
    this.beyond = this.#findBeyond();
    this.#faults = new Map(
      [...groupBy(this.faulty, ({ node }) => node)].map(([node, its]) => [node, during(its)]),
    );
    this.#beyond = during(this.beyond);
    this.#findPublished();
    for (const { get, list } of this.versions) {
      for (const { checksum, number } of list.entries) {
        const shown = this.made.get(checksum);
        if (!shown) continue;
        if (shown.rendition === get.rendition && !this.firstListed.has(checksum))
          this.firstListed.set(checksum, get);
        const key = `${shown.channel} ${get.rendition} ${shown.slot}`;
        const known = this.#listings.get(key) ?? [];
        if (!known.some((one) => one.shown === shown))
          this.#listings.set(key, [...known, { get, number, shown }]);
      }
      const takes = list.entries.map(({ checksum }) => this.made.get(checksum)?.take ?? 0);
      this.lastTakes.set(eventOf(get), Math.max(this.lastTakes.get(eventOf(get)) ?? 0, ...takes));
    }
  }

  /** @param {string} role */
  names(role) {
    return this.setup.nodes.filter((node) => node.role === role && !node.joins).map((node) => node.name);
  }

  /** @param {string} [sha] A whole SHA-256, or the part of it in a URL. */
  segment(sha = "") {
    return this.made.get(sha.slice(0, 16));
  }

  /** Whether the promises covered all of this time. @param {number} t @param {number} end */
  covered(t, end) {
    return !this.#beyond(t, end);
  }

  /** @param {string} node @param {number} t @param {number} end */
  sound(node, t, end) {
    return !this.#faults.get(node)?.(t, end);
  }

  /** The times when an edge was not live. One that has lost a shield may have no other. @param {string} edge */
  outages(edge) {
    const known = this.#outages.get(edge);
    if (known) return known;
    const shields = this.faulty.filter(({ role }) => role === "shield");
    const spans = this.faulty.filter(
      ({ node, kind, t, end }) =>
        node === edge &&
        (!LEAVES_LIVE.test(kind) ||
          ((kind === "cut-but-one-link" || (kind === "cut-one-link" && this.names("shield").length < 3)) &&
            shields.some((one) => overlaps(one, t, end)))),
    );
    const found = { spans, during: during(spans) };
    this.#outages.set(edge, found);
    return found;
  }

  /** @param {string} edge @param {number} t @param {number} end */
  live(edge, t, end) {
    return !this.outages(edge).during(t, end);
  }

  /** Whether a node ran and clients could reach it, whatever it could reach itself. @param {string} name @param {number} t @param {number} end */
  reachable(name, t, end) {
    const lost = (/** @type {string} */ kind) => !LEAVES_REACHABLE.test(kind);
    return (
      this.sound(name, t, end) ||
      !this.faulty.some((one) => one.node === name && lost(one.kind) && overlaps(one, t, end))
    );
  }

  /** Whether a node may have cut a reply short. @param {string} name @param {number} t @param {number} end */
  failed(name, t, end) {
    const harms = (/** @type {string} */ kind) => !LEAVES_REACHABLE.test(kind) && !ORDERLY.test(kind);
    return this.faulty.some((one) => one.node === name && harms(one.kind) && overlaps(one, t, end));
  }

  /** The site in which a session began, unless it borrows another's URLs. @param {Get} get */
  siteOf({ session }) {
    return this.#sites.get(session);
  }

  /** Whether a segment of a run with no name is next after `before`, and was handed in a second late. @param {Made} before @param {Made} segment */
  fellBehind(before, segment) {
    const next = before.take === segment.take && before.slot + 1 === segment.slot;
    return next && !segment.named && Number(this.handedIn.get(segment)) > before.t + 1.5 * SEGMENT_MS;
  }

  /** What its rendition's playlist listed for a segment's slot. Sites may differ. @param {Made} segment */
  listings({ channel, rendition, slot }) {
    return this.#listings.get(`${channel} ${rendition} ${slot}`) ?? [];
  }

  /** Whether a lower rendition was listed in a segment's place, under a ceiling that stood between its cut and that listing. @param {Made} segment */
  hidden(segment) {
    const { rendition, t } = segment;
    const orders = this.run.ceiling;
    return this.listings(segment).some(({ get, shown }) => {
      const seen = this.#ceilings.filter((one) => one.during(t, get.end));
      // An order may be lifted before any client has seen it.
      const given = orders.filter((one, i) => one.bandwidth && one.t < get.end && !(orders[i + 1]?.end < t));
      return (
        shown.rendition < rendition &&
        [...seen, ...given].some(({ bandwidth }) => bandwidth < BANDWIDTHS[rendition])
      );
    });
  }

  #findFaulty() {
    return this.run.fault.flatMap(({ t, end, kind, nodes, down = { t, end } }) =>
      nodes.map((node) => {
        const role = this.setup.nodes.find(({ name }) => name === node)?.role;
        if (!role) throw new Error(`A fault names ${node}, which is not in the cluster`);
        const follows = (/** @type {Span} */ one) => Math.abs(one.t - end) < 100;
        const repair = this.run.repair.find((one) => one.node === node && follows(one));
        const again = this.run.fault.find((one) => one.t > t && one.nodes.includes(node) && follows(one));
        const back = this.run.comeback.find((one) => one.node === node && follows(one));
        const settled = Math.min(end + SETTLE_MS[role], back?.end ?? Infinity);
        return { t, end: repair?.end ?? again?.t ?? settled, kind, node, role, down };
      }),
    );
  }

  /** Times with two origins or two shields faulty. */
  #findBeyond() {
    const inner = this.faulty.filter(({ role }) => role === "origin" || role === "shield");
    return inner.flatMap((a) =>
      inner
        .filter((b) => a.role === b.role && a.node < b.node && overlaps(a, b.t, b.end))
        .map((b) => ({ t: Math.max(a.t, b.t), end: Math.min(a.end, b.end) + RESUME_MS })),
    );
  }

  /**
   * A playlist's 200 publishes its newest segment, and older ones that came in time. So does a 202, for those that had
   * come before it. A source that may be standing by is promised only the first.
   */
  #findPublished() {
    const [stored, announced] = [new Map(), new Map()];
    const begun = new Map();
    for (const { t, shas } of this.run.put.filter(({ what }) => what === "segment"))
      this.firstSent.set(shas[0], Math.min(t, this.firstSent.get(shas[0]) ?? Infinity));
    /** An init segment must have come too. @param {Made} made */
    const cameAt = ({ sha, init }) => Math.max(stored.get(sha), init ? stored.get(init) : 0);
    const isPrompt = (/** @type {Made} */ made) =>
      Math.max(cameAt(made), announced.get(made.sha)) < made.t + PROMPT_MS;
    for (const put of [...this.run.put].sort((a, b) => a.end - b.end)) {
      if (put.status < 200 || put.status > 299) continue;
      const first = put.what === "playlist" ? announced : stored;
      for (const sha of put.shas.filter((sha) => !first.has(sha))) {
        first.set(sha, put.end);
        begun.set(sha, Math.max(put.t, begun.get(sha) ?? 0));
      }
      for (const made of put.what === "playlist" ? put.shas.map((sha) => this.segment(sha)) : []) {
        if (!made || this.published.has(made) || !(Number(this.firstSent.get(made.sha)) < put.end)) continue;
        const newest = put.status === 200 && made.sha === put.shas.at(-1);
        const older = !made.source && isPrompt(made) && (put.status === 200 || cameAt(made) < put.t);
        if (newest || older) this.published.set(made, put.end);
      }
    }
    for (const made of this.run.made) {
      const t = Math.max(cameAt(made), announced.get(made.sha));
      if (t) this.handedIn.set(made, begun.get(made.sha));
      if (isPrompt(made)) this.prompt.add(made);
      if (isPrompt(made) && !made.source) this.owed.set(made, t);
    }
  }
}
