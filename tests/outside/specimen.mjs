// The record of a small, faultless run, written by hand. Tests spoil it to show that each check can fail.
import { emptyRun, sha256 } from "./record.mjs";

/** @import { Get, Node } from "./types.js" */

const SLOTS = 20;
const RENDITIONS = [0, 1, 2];
const [channel, edge, origin] = ["match", "edge-0", "origin-0"];

/** @param {number} rendition @param {number} slot */
export const shaOf = (rendition, slot) => sha256(`${rendition} ${slot}`);

/** @param {number} rendition @param {number} slot */
export const uriOf = (rendition, slot) => `${rendition}-${slot}-${shaOf(rendition, slot).slice(0, 16)}.ts`;

/** @param {number} rendition @param {number} last @param {boolean} ended */
function playlist(rendition, last, ended) {
  const first = Math.max(0, last - 14);
  const entries = Array.from(
    { length: last - first + 1 },
    (_, i) => `#EXTINF:2,\n${uriOf(rendition, first + i)}\n`,
  );
  const head = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
  return head + entries.join("") + (ended ? "#EXT-X-ENDLIST\n" : "");
}

/** Of another channel, whose slot n has the date 2n seconds. @param {number} first @param {number} last @param {boolean} ended */
export function datedPlaylist(first, last, ended) {
  let text = `#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
  for (let slot = first; slot <= last; slot++)
    text += `#EXT-X-PROGRAM-DATE-TIME:${new Date(slot * 2000).toISOString()}\n#EXTINF:2,\n${uriOf(0, slot)}\n`;
  return text + (ended ? "#EXT-X-ENDLIST\n" : "");
}

/** Chunk n of the low-latency channel is part n % 4 of segment n / 4. @param {number} n */
export const chunkOf = (n) => ({
  ...{ t: n * 500, take: 1, rendition: 1, slot: n >> 2, index: n % 4, init: sha256("init") },
  sha: sha256(`chunk ${n}`),
  soFar: sha256(n % 4 ? `up to chunk ${n}` : `chunk ${n}`),
});

/** @param {number} n */
const partUri = (n) => `p1-${n >> 2}.${n % 4}.m4s`;

/** @param {number} n Its last chunk. */
const joinedUri = (n) => `1-${n >> 2}-${chunkOf(n).soFar.slice(0, 16)}.m4s`;

/** @param {number} last */
function lowLatencyPlaylist(last) {
  let text = `#EXTM3U\n#EXT-X-MAP:URI="1-x-${chunkOf(0).init.slice(0, 16)}.mp4"\n`;
  for (let n = 0; n <= last; n++) {
    const checksum = chunkOf(n).sha.slice(0, 16);
    if (last - (n | 3) < 12)
      text += `#EXT-X-PART:DURATION=0.5,URI="${partUri(n)}",X-CHECKSUM="${checksum}"\n`;
    if (n % 4 === 3) text += `#EXTINF:2,\n${joinedUri(n)}\n`;
  }
  return text;
}

/** Each chunk is listed 50 ms after it is made, in answer to a blocking reload, and then fetched. @param {import("./types.js").Run} run */
function addParts(run) {
  const asked = {
    who: /** @type {const} */ ("probe"),
    session: 1,
    edge,
    channel: "prompt",
    rendition: 1,
    status: 200,
  };
  for (let n = 0; n < 22; n++) {
    const { t, slot, index, sha, soFar } = chunkOf(n);
    /** @param {Get["what"]} what @param {string} name @param {string} body @param {Partial<Get>} [more] */
    const get = (what, name, body, more) =>
      run.partGet.push({
        ...asked,
        t: t + 60,
        end: t + 70,
        what,
        path: `/live/prompt/1/${name}`,
        body,
        ...more,
      });
    run.chunk.push(chunkOf(n));
    run.text.push({ id: `parts ${n}`, text: lowLatencyPlaylist(n) });
    get("playlist", "1.m3u8", `parts ${n}`, { t: t - 400, end: t + 50, awaited: slot, awaitedPart: index });
    get("segment", partUri(n), sha);
    run.fetches.push({ t: t + 100, node: origin, life: 1, sha, count: 1 });
    if (index < 3) continue;
    run.chunkedPut.push({ t, end: t + 30, origin, name: "v1.m3u8", status: 200, said: "", newest: soFar });
    get("segment", joinedUri(n), soFar);
    get("segment", joinedUri(n), soFar, { who: "sweep", t: 61_000, end: 61_005 });
  }
}

/** Slot n is cut at 2n seconds, and listed half a second later. The last one ends the event. */
export function specimen() {
  const run = emptyRun();
  /** @type {Node[]} */
  const nodes = [0, 1, 2].map((i) => ({ name: `origin-${i}`, role: "origin", url: "" }));
  nodes.push({ name: edge, role: "edge", url: "" }, { name: "router-0", role: "router", url: "" });
  run.setup.push({ nodes, retention: 600_000, maxViewers: 2, soak: true, pooled: true });
  /** @param {number} t @param {Get["who"]} who @param {Get["what"]} what @param {string} name */
  const get = (t, who, what, name, body = "", rendition = -1) => {
    const path = `/live/match/1/${name}`;
    run.get.push({ t, end: t + 5, who, what, path, body, rendition, session: 1, edge, channel, status: 200 });
  };
  for (const rendition of RENDITIONS) {
    run.watch.push({ t: 0, end: 60_000, path: `/live/match/1/${rendition}.m3u8` });
    for (let slot = 0; slot < SLOTS; slot++) {
      const [t, sha, ends] = [slot * 2000, shaOf(rendition, slot), slot === SLOTS - 1];
      const put = { channel, origin, shas: [sha], status: 200, said: "" };
      run.made.push({ t, channel, rendition, slot, take: 1, sha, name: `v${rendition}_${slot}.ts` });
      run.put.push({ ...put, t, end: t + 10, what: "segment", ends: false });
      run.put.push({ ...put, t: t + 20, end: t + 30, what: "playlist", ends });
      run.copies.push({ t: t + 30, sha, count: 2 });
      run.fetches.push({ t: t + 700, node: origin, life: 1, sha, count: 1 });
      const id = `${rendition}/${slot}`;
      run.text.push({ id, text: playlist(rendition, slot, ends) });
      get(t + 500, "probe", "playlist", `${rendition}.m3u8`, id, rendition);
      get(t + 600, "probe", "segment", uriOf(rendition, slot), sha);
      get(t + 900, "rewinder", "segment", uriOf(rendition, slot), sha);
      get(61_000, "sweep", "segment", uriOf(rendition, slot), sha);
    }
  }
  for (let t = 1000; t < 40_000; t += 4000) get(t, "viewer", "master", "master.m3u8");
  run.get.push({ ...run.get[4], who: "blocker", t: 600, awaited: 1 });
  const master = { ...run.get[run.get.length - 2], t: 100, end: 105, follows: true };
  run.get.push({ ...master, edge: "router-0", status: 302, to: { edge, path: master.path } });
  run.upgrade.push({ t: -9000, end: -8000, failed: [] });
  const use = {
    node: origin,
    life: 1,
    memory: 50e6,
    descriptors: 40,
    disk: 100e6,
    fetches: 0,
    mostFetches: 1,
  };
  for (let t = 0; t < 3_600_000; t += 60_000) run.sample.push({ t, ...use });
  run.ceiling.push({ t: -900, end: -800, bandwidth: 6_000_000, done: true });
  run.repair.push({ t: 45_000, end: 46_000, node: origin, lacked: 0, whole: true });
  run.rot.push({ t: 47_000, end: 50_000, node: origin, unnoticed: 0 });
  run.bar.push({ t: 5000, end: 9500, order: "end", done: true, defiant: [], taken: 0 });
  run.revocation.push({ t: 5000, end: 7005, edge, revoked: true, status: 403 });
  run.revocation.push({ t: 5000, end: 7005, edge, revoked: false, status: 200 });
  run.rule.push(
    ...[0, 1].map((version) => ({
      t: version,
      end: version + 1,
      channel: "paid",
      version,
      paid: true,
      done: true,
    })),
  );
  const attempt = { t: 3000, end: 3005, node: edge, channel: "paid", what: /** @type {const} */ ("master") };
  run.attempt.push({ ...attempt, key: 0, status: 403 }, { ...attempt, key: 1, status: 200 });
  run.attempt.push({ t: 3, end: 5, node: origin, channel: "paid", what: "upload", key: 0, status: 401 });
  run.text.push(
    { id: "live", text: datedPlaylist(0, 6, false) },
    { id: "clip", text: datedPlaylist(1, 3, true) },
  );
  run.range.push({ t: 15_000, edge, status: 200, body: "live" });
  run.range.push({ t: 15_100, edge, from: 2500, to: 7000, status: 200, body: "clip" });
  run.form.push({ t: 5000, path: "/live/match/1/0.m3u8", differs: "" });
  run.comeback.push({ t: 50_000, end: 50_200, node: edge, ready: true });
  run.coldLook.push({ t: 5000, end: 5500, edge, came: true });
  run.sweep.push({ t: 61_000, end: 62_000 });
  addParts(run);
  return run;
}
