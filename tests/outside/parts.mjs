// Checks of parts and low-latency playlists for wrong answers and losses. No fault and no slow machine excuses these.
import { groupBy, replyOf } from "./history.mjs";
import { checksumIn } from "./playlist.mjs";
import { CHUNKS, SEGMENT_MS } from "./stage.mjs";

/** @import { Check } from "./answers.mjs" */
/** @import { List } from "./part-history.mjs" */
/** @import { Chunk } from "./types.js" */

const LISTED_MS = 3 * SEGMENT_MS;
const FETCHABLE_MS = 8 * SEGMENT_MS;

/** @param {Chunk} [a] @param {Chunk} [b] */
const sameUpload = (a, b) =>
  Boolean(a && b && a.take === b.take && a.rendition === b.rendition && a.slot === b.slot);

/** Rises with each part and each segment. @param {Pick<List, "last" | "openParts">} list */
const progress = ({ last, openParts }) => (last + 1) * 1000 + openParts;

/** Each URL gives uploaded bytes with the listed checksum. A hint that is answered gives the part that is listed under its name. @type {Check} */
export function partBytes({ run, parts }, expect) {
  const uploaded = new Set(run.chunk.flatMap(({ sha, soFar, init }) => [sha, soFar, init]));
  const checksums = new Map();
  for (const { get, part, path } of parts.listed.values()) {
    expect(!checksums.has(path), get.t, () => `${part.uri} names two parts: ${replyOf(get)}`);
    checksums.set(path, part.checksum);
  }
  for (const get of run.partGet.filter(({ what, status }) => what !== "master" && status === 200)) {
    expect(!get.badDigest, get.t, () => `Repr-Digest is not the body's: ${replyOf(get)}`);
    if (get.what === "playlist") continue;
    if (!checksums.has(get.path)) checksums.set(get.path, checksumIn(get.path) || get.body.slice(0, 16));
    const right = uploaded.has(get.body) && get.body.slice(0, 16) === checksums.get(get.path);
    expect(right, get.t, () => `Not the bytes of ${checksums.get(get.path)}: ${replyOf(get)}`);
  }
}

/** A segment is the chunks of one upload, from the first on. Its parts are all of those, in order, and no other. @type {Check} */
export function segmentsAreParts({ parts }, expect) {
  for (const { get, part } of parts.listed.values()) {
    const chunk = parts.chunks.get(part.checksum);
    const fits = chunk?.index === part.index && chunk.t < get.end && part.duration === SEGMENT_MS / CHUNKS;
    const decodes = chunk?.init.slice(0, 16) === checksumIn(part.map);
    expect(fits && decodes, get.t, () => `${JSON.stringify(part)} is not what was sent: ${replyOf(get)}`);
    const entry = parts.entries.get(`${get.path} ${part.number}`)?.entry;
    if (!entry) continue;
    const end = parts.ends.get(entry.checksum);
    const within = sameUpload(chunk, end) && part.index <= Number(end?.index) && part.period === entry.period;
    expect(within && !entry.gap, get.t, () => `${entry.uri} lacks its part ${part.uri}: ${replyOf(get)}`);
  }
  for (const [list, [{ get }]] of groupBy(parts.playlists, ({ list }) => list)) {
    for (const [number, its] of groupBy(list.parts, (part) => part.number)) {
      const entry = list.entries[number - list.first];
      const whole = () => parts.ends.get(entry.checksum)?.index === its.length - 1;
      if (entry) expect(whole(), get.t, () => `${entry.uri} is not its ${its.length} parts: ${replyOf(get)}`);
    }
  }
}

/** Chunked uploads are listed once, in order, with their init segment and a discontinuity at each break. An acknowledged one is listed whole. @type {Check} */
export function chunksAreFaithful({ run, parts }, expect) {
  const listed = new Set();
  for (const { get, entry } of parts.entries.values()) {
    if (entry.gap) continue;
    /** @param {boolean} holds @param {string} text */
    const demand = (holds, text) => expect(holds, get.t, () => `${entry.uri} ${text}: ${replyOf(get)}`);
    const end = parts.ends.get(entry.checksum);
    demand(end?.init.slice(0, 16) === checksumIn(entry.map), `was not sent with ${entry.map}`);
    listed.add(end?.soFar);
    const previous = parts.entries.get(`${get.path} ${entry.number - 1}`)?.entry;
    const before = parts.ends.get(previous?.checksum ?? "");
    if (!end || !previous || !before) continue;
    demand((end.take - before.take || end.slot - before.slot) > 0, `is out of order after ${previous.uri}`);
    const unbroken = end.take === before.take && end.slot === before.slot + 1;
    const marked = entry.period > previous.period;
    demand(marked !== unbroken, marked ? "has a discontinuity for nothing" : "follows an unmarked break");
  }
  const lowered = run.ceiling.length > 0 || run.partGet.some((get) => get.lowered);
  const acknowledged = run.chunkedPut.filter(({ newest, status }) => newest && status === 200);
  for (const [sha, [put]] of groupBy(acknowledged, ({ newest }) => `${newest}`)) {
    const { take, slot, rendition } = /** @type {Chunk} */ (parts.ends.get(sha.slice(0, 16)));
    const below = run.chunk.filter((one) => one.take === take && one.slot === slot && one.rendition === 1);
    const hidden = lowered && rendition === 2 && below.some(({ soFar }) => listed.has(soFar));
    expect(
      listed.has(sha) || hidden,
      put.t,
      () => `${put.origin} acknowledged ${put.name} with ${sha}, which was never listed`,
    );
  }
}

/** The chunked packager keeps the contract, and is never refused. @type {Check} */
export function chunksAreTaken({ run }, expect) {
  for (const { t, origin, name, status, said } of run.chunkedPut.filter((put) => put.status))
    expect([200, 202, 503].includes(status), t, () => `${origin} refused ${name}: ${status} ${said.trim()}`);
}

/** A part and a segment never change, on any edge. A part stays listed until three target durations or a segment without parts follow it. @type {Check} */
export function partsStay({ parts }, expect) {
  for (const [{ get, list }] of groupBy(parts.playlists, ({ get }) => get.path + get.body).values()) {
    /** @param {unknown} before @param {unknown} after */
    const same = (before, after) => {
      const [was, is] = [JSON.stringify(before), JSON.stringify(after)];
      expect(was === is, get.t, () => `${was} became ${is}: ${replyOf(get)}`);
    };
    for (const part of list.parts)
      same(parts.listed.get(`${get.path} ${part.number}.${part.index}`)?.part, part);
    let behind = (list.openParts * SEGMENT_MS) / CHUNKS;
    for (const entry of [...list.entries].reverse()) {
      same(parts.entries.get(`${get.path} ${entry.number}`)?.entry, entry);
      if (!parts.listed.has(`${get.path} ${entry.number}.0`)) behind = Infinity;
      if (behind < LISTED_MS) {
        const kept = list.parts.some(({ number }) => number === entry.number);
        expect(kept, get.t, () => `${entry.uri} lost its parts ${behind} ms from the end: ${replyOf(get)}`);
      }
      behind += entry.duration;
    }
  }
}

/** A request that is sent after another was answered gets no earlier first number, last number or last part, on any edge. @type {Check} */
export function partsNeverBackwards({ parts }, expect) {
  for (const replies of groupBy(parts.playlists, ({ get }) => get.path).values()) {
    let [answered, first, reached] = [0, -1, -1];
    for (const { get, list } of [...replies].sort((a, b) => a.get.t - b.get.t)) {
      for (; replies[answered].get.end < get.t; answered++) {
        first = Math.max(first, replies[answered].list.first);
        reached = Math.max(reached, progress(replies[answered].list));
      }
      const text = () =>
        `${first} to ${reached / 1000}, then ${list.first} to ${progress(list) / 1000}: ${replyOf(get)}`;
      expect(list.first >= first && progress(list) >= reached, get.t, text);
    }
  }
}

/** A reload with `_HLS_part` gets a playlist only with that part, something after it or the end, and else 503 after three target durations. @type {Check} */
export function partReloadsBlock({ run, parts }, expect) {
  for (const { get, list } of parts.playlists) {
    if (get.awaited === undefined) continue;
    const [number, index] = [get.awaited, get.awaitedPart ?? 0];
    const its = list.parts.filter((part) => part.number === number).length;
    // One past a segment's last part stands for the next segment's first.
    const passed =
      progress(list) > progress({ last: number, openParts: 0 }) || (list.last === number && !its);
    expect(
      its > index || passed || list.ended,
      get.t,
      () => `Part ${number}.${index} was not waited for: ${replyOf(get)}`,
    );
  }
  for (const get of run.partGet.filter(({ what, status }) => what === "playlist" && status > 200)) {
    const timedOut = get.status === 503 && get.awaited !== undefined && get.end - get.t >= LISTED_MS;
    expect(timedOut, get.t, () => `After ${Math.round(get.end - get.t)} ms, ${replyOf(get)}`);
  }
}

/** Every listed segment, torn ones too, outlasts the death of all nodes and the loss of a disk. @type {Check} */
export function chunksAreKept({ run, parts, setup }, expect) {
  const swept = new Set(
    run.partGet.filter(({ who, status }) => who === "sweep" && status === 200).map((get) => get.body),
  );
  for (const { get, entry } of parts.entries.values()) {
    const end = parts.ends.get(entry.checksum);
    if (!end || run.sweep[0]?.end - end.t > setup.retention) continue;
    expect(swept.has(end.soFar), get.t, () => `The sweep could not fetch ${entry.uri}`);
  }
}

/** Once listed, a segment gets no error, nor does a part for eight target durations or while it is listed. A hint may never come true. @type {Check} */
export function partsAreGiven(history, expect) {
  const { run, parts } = history;
  const listings = new Map([...parts.listed.values()].map((listing) => [listing.path, listing]));
  for (const get of run.partGet.filter(({ what, status }) => what === "segment" && status)) {
    const [listing, checksum] = [listings.get(get.path), checksumIn(get.path)];
    const made = listing ? parts.chunks.get(listing.part.checksum) : parts.ends.get(checksum);
    if (listing ? get.t < listing.get.end : !checksum) continue;
    const old = get.end - Number(made?.t) > (listing ? FETCHABLE_MS : history.setup.retention);
    if (old && !(get.end < Number(listing?.until))) continue;
    const failed = !history.covered(get.t, get.end) || !history.live(get.edge, get.t, get.end);
    // To an edge that has not heard of it, a part is still a hint, which times out as a reload does.
    const excused = failed && get.status === 503 && get.end - get.t >= (listing ? LISTED_MS : 15_000);
    expect(get.status === 200 || excused, get.t, () => replyOf(get));
  }
}
