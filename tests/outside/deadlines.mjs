// Checks that depend on time. They count only within the promises, and if the clients and machine kept up.
import { eventOf, groupBy, nameOf, overlaps, replyOf } from "./history.mjs";
import { mostTaken } from "./places.mjs";
import { checksumIn } from "./playlist.mjs";
import { PROBE_MS } from "./probes.mjs";

/** @import { Check } from "./answers.mjs" */
/** @import { History } from "./history.mjs" */

/** The promise's 4 s, and the time until a probe looks again. */
const VISIBLE_MS = 4000 + PROBE_MS;
/** A restart that reaches only another origin waits for this much silence. */
const HOLD_MS = 2800;
/** A missing segment is waited for this long. */
const GIVE_UP_MS = 2500;
/** A player's move to the next edge, and the guard on its wait for a segment there. */
const MOVE_MS = 50 + 500;

/**
 * When an edge must have shown what was published at `t`: the first 4 s in which it was live and probed.
 * @param {History} history @param {string} edge @param {string} path @param {number} t
 * @returns {number} NaN if there was no such time before the entry left the playlist.
 */
function dueAt(history, edge, path, t) {
  const watch = history.run.watch.find((one) => one.path === path);
  let from = Math.max(t, watch?.t ?? NaN);
  // An edge that has lost one shield, or whose wall clock is wrong, is still live.
  const faults = history.faulty.filter(({ node, kind }) => node === edge && !/one-link|clock/.test(kind));
  const oneLink = history.faulty.filter(({ node, kind }) => node === edge && kind === "cut-one-link");
  const bothWays = oneLink.filter((cut) =>
    history.faulty.some((one) => one.role === "shield" && overlaps(one, cut.t, cut.end)),
  );
  for (const span of [...faults, ...bothWays, ...history.beyond].sort((a, b) => a.t - b.t)) {
    if (overlaps(span, from, from + VISIBLE_MS)) from = span.end;
  }
  return from - t < 20_000 && from + VISIBLE_MS < Number(watch?.end) ? from + VISIBLE_MS : NaN;
}

/**
 * The latest time of each segment's publication. One that its playlist overtook is published when it comes, or
 * after the waits for a restart and for missing segments.
 * @param {History} history
 */
function publications(history) {
  const { run, owed, published } = history;
  const upsets = [...run.mishap, ...run.made.filter((made) => !owed.has(made))];
  const times = new Map(published);
  for (const [segment, t] of owed) {
    const upset = upsets.some((one) => one.channel === segment.channel && one.t < t && one.t > t - 8000);
    const latest = upset ? t + HOLD_MS + GIVE_UP_MS : t;
    if (history.covered(t - 8000, latest))
      times.set(segment, Math.min(latest, times.get(segment) ?? Infinity));
  }
  return times;
}

/** @type {Check} */
export function fourSeconds(history, expect) {
  const fetched = history.run.get.filter(
    (get) => get.who === "probe" && get.what === "segment" && get.status === 200,
  );
  const fetches = groupBy(fetched, (get) => `${get.edge} ${checksumIn(get.path)}`);
  for (const [segment, acknowledged] of publications(history)) {
    const checksum = segment.sha.slice(0, 16);
    const listed = history.firstListed.get(checksum);
    if (!listed || history.hidden(segment, acknowledged)) continue;
    const t = Math.min(acknowledged, listed.end);
    for (const edge of history.names("edge")) {
      const due = dueAt(history, edge, listed.path.replace("-rewind", ""), t);
      const got = Math.min(...(fetches.get(`${edge} ${checksum}`) ?? []).map(({ end }) => end));
      if (due) expect(got <= due, t, () => `${edge} had ${nameOf(segment)} ${Math.round(got - due)} ms late`);
    }
  }
}

/** A final end shows in 4 s, and one that uploads follow within 3 s never does. @type {Check} */
export function endsShow(history, expect) {
  const { run, made, playlists } = history;
  const takeOf = (/** @type {string} */ sha) => made.get(sha.slice(0, 16));
  const accepted = run.put.filter((put) => put.status >= 200 && put.status < 300 && put.what === "playlist");
  const ended = playlists.filter(({ list }) => list.ended);
  const takes = groupBy(
    run.put.filter((put) => put.ends && put.shas.length),
    (put) => `${put.channel} ${takeOf(put.shas[0])?.take}`,
  );
  for (const [name, puts] of takes) {
    const { channel, take } = takeOf(puts[0].shas[0]) ?? { take: NaN };
    const sent = Math.min(...puts.map(({ t }) => t));
    const next = run.put.filter(
      (put) => put.channel === channel && takeOf(put.shas[0] ?? "")?.take === take + 1,
    );
    const shown = ended.filter(
      ({ get }) => get.channel === channel && history.lastTakes.get(eventOf(get)) === take,
    );
    if (next.some((put) => accepted.includes(put) && put.end < sent + 2500)) {
      expect(!shown.length, sent, () => `${name} ended, although uploads resumed`);
    }
    const renditions = [
      ...groupBy(
        puts.filter((put) => accepted.includes(put)),
        (put) => takeOf(put.shas[0])?.rendition,
      ).values(),
    ];
    const t = Math.max(...renditions.map((copies) => Math.min(...copies.map(({ end }) => end))));
    const lossy = run.mishap.some(
      (one) => one.kind === "loss" && one.channel === channel && overlaps(one, t - 4000, t),
    );
    if (renditions.length < 3 || lossy || next.some((put) => put.t < t + VISIBLE_MS)) continue;
    const path = history.firstListed.get(puts[0].shas[0].slice(0, 16))?.path.replace("-rewind", "") ?? "";
    for (const edge of history.names("edge")) {
      const due = dueAt(history, edge, path, t);
      const got = shown.find(({ get }) => get.edge === edge && get.path === path)?.get.end ?? Infinity;
      if (due)
        expect(got <= due, t, () => `${edge} showed the end of ${name} ${Math.round(got - due)} ms late`);
    }
  }
}

/**
 * Until when a playlist may be held: if it is of a restart that is not yet published, and goes to an origin that the
 * old copy did not reach, until that copy has been silent for long enough.
 * @param {History} history @param {import("./types.js").Put} put
 */
function heldUntil(history, put) {
  const segment = history.segment(put.shas[0]);
  if (!segment) return -Infinity;
  const earlier = history.run.put.flatMap((one) => {
    const newest = history.segment(one.shas.at(-1));
    const counts =
      one.what === "playlist" && one.status > 0 && one.t < put.end && one.channel === put.channel;
    return counts && newest ? [{ ...one, newest }] : [];
  });
  const published = earlier.some(
    ({ newest, status, end, echo }) =>
      newest.take === segment.take &&
      newest.rendition === segment.rendition &&
      status === 200 &&
      !echo &&
      end < put.t,
  );
  const old = earlier.filter(
    ({ newest, ends }) => newest.take === segment.take - 1 && !ends && segment.t - newest.t < HOLD_MS,
  );
  if (published || old.some(({ origin }) => origin === put.origin)) return -Infinity;
  return Math.max(...old.map(({ end }) => end)) + HOLD_MS;
}

/** A sound origin answers each upload in under a second. `neverRefused` judges a 4xx. @type {Check} */
export function publishing(history, expect) {
  for (const put of history.run.put) {
    const { t, end, origin, channel, what, status, said } = put;
    if (!history.covered(t, end) || !history.sound(origin, t - 1000, end)) continue;
    const answered = status > 0 && status < 500;
    const held = () => what === "playlist" && end < heldUntil(history, put) + 1000;
    const fine = (answered && end - t < 1000) || ((answered || said === "no progress") && held());
    expect(
      fine,
      t,
      () => `${origin} took ${Math.round(end - t)} ms over a ${what} of ${channel}: ${status} ${said.trim()}`,
    );
  }
}

/** A sound edge breaks no player's connection, and gives an old segment before a rewinder gives up. @type {Check} */
export function answered(history, expect) {
  for (const get of history.run.get.filter(({ who }) => who !== "probe" && who !== "sweep")) {
    const excused = () =>
      (get.who !== "rewinder" && get.body === "no progress") ||
      !history.covered(get.t, get.end) ||
      !history.sound(get.edge, get.t - 4000, get.end);
    expect(get.status > 0 || excused(), get.t, () => replyOf(get));
  }
}

/**
 * Whether a player's edge hung when it had only its first segment, which lasts no longer than its patience, and
 * the next edge ended the stall at once.
 * @param {History} history @param {import("./types.js").Get[]} fetches The session's @param {number} end The stall's
 */
function hungAtStart({ faulty }, [first, second], end) {
  if (first?.status !== 200 || second?.body !== "no progress" || end > second.end + MOVE_MS) return false;
  const hangs = faulty.filter(({ node, kind }) => node === second.edge && !/one-link|clock|drain/.test(kind));
  return hangs.some((hang) => overlaps(hang, second.t, second.end));
}

/** A viewer may stall only when its packager was late or broke off, or its edge hung at once. @type {Check} */
export function noStalls(history, expect) {
  const { run } = history;
  const slow = run.put.filter((put) => put.status === 0 && !history.sound(put.origin, put.t, put.end));
  const copied = new Set(
    run.made.map(({ channel }) => channel).filter((channel) => channel.startsWith("match")),
  );
  // A restart excuses nothing if the next segments were published at once.
  const tardy = run.made.filter((made) => !(Number(history.owed.get(made)) < made.t + 1000));
  const mishaps = run.mishap.filter(
    (one) =>
      one.kind !== "restart" ||
      tardy.some(({ channel, t }) => channel === one.channel && Math.abs(t - one.t) < HOLD_MS),
  );
  const excuses = [...mishaps, ...slow.filter(({ channel }) => !copied.has(channel))];
  const stalls = groupBy(run.stall, ({ session }) => session);
  const stalled = run.get.filter(({ what, session }) => what === "segment" && stalls.has(session));
  const fetches = groupBy(stalled, ({ session }) => session);
  for (const { session, who, what, status, t } of run.get) {
    if (what !== "master" || status !== 200 || who === "probe" || who === "blocker") continue;
    const stall = stalls
      .get(session)
      ?.find(
        ({ t, end, channel }) =>
          history.covered(t - 6000, t) &&
          !hungAtStart(history, fetches.get(session) ?? [], end) &&
          !excuses.some((one) => one.channel === channel && overlaps(one, t - 15_000, t)),
      );
    const length = Math.round(Number(stall?.end) - Number(stall?.t));
    expect(
      !stall,
      stall?.t ?? t,
      () => `A ${who} of ${stall?.channel} (session ${session}) stalled ${length} ms: ${stall?.why}`,
    );
  }
}

/** Nobody is refused by an edge with less than 85% of its places taken. @type {Check} */
export function roomIsUsed(history, expect) {
  const room = Math.floor(history.setup.maxViewers * 0.85) || Infinity;
  const taken = mostTaken(history.run.get);
  for (const get of history.masters) {
    if (!history.covered(get.t, get.end) || !history.sound(get.edge, get.t - 4000, get.end)) continue;
    const full = () => taken(get) >= room;
    expect(
      get.status !== 503 || full(),
      get.t,
      () => `With ${taken(get)} of ${room} places taken, ${replyOf(get)}`,
    );
  }
}

/** @type {Check} */
export function repairedInTime(history, expect) {
  for (const { t, end, node, whole } of history.run.repair) {
    const others = history.run.fault.filter(
      (fault) => /^origin/.test(fault.nodes[0]) && overlaps(fault, t, end),
    );
    const from = Math.max(t, ...others.map((fault) => fault.end));
    expect(
      whole && end - from <= 30_000,
      Math.min(end, from + 30_000),
      () => `${node} was ${whole ? "" : "not "}whole after ${Math.round(end - from)} ms`,
    );
  }
}

/** One fetch for each segment until the first fault, and then 4 and one for each fault of a shield. @type {Check} */
export function originFetches(history, expect) {
  const { run } = history;
  const origins = history.names("origin");
  const samples = run.sample.filter(({ node }) => origins.includes(node));
  const firstFault = Math.min(...run.fault.map(({ t }) => t));
  const calm = [
    ...groupBy(
      samples.filter(({ t }) => t < firstFault),
      ({ node }) => node,
    ).values(),
  ];
  if (calm.length) {
    const t = Math.max(...calm.flat().map(({ t }) => t));
    const fetches = calm.reduce(
      (sum, series) => sum + series[series.length - 1].fetches - series[0].fetches,
      0,
    );
    const segments = run.made.filter((made) => made.t < t).length;
    expect(fetches <= segments, t, () => `${fetches} origin fetches for ${segments} segments, with no fault`);
  }
  for (const series of groupBy(samples, ({ node, life }) => `${node} ${life}`).values()) {
    const judged = series.filter(({ t }) => history.covered(series[0].t - 10_000, t));
    const colds = (/** @type {number} */ t) =>
      history.faulty.filter(
        (one) => one.role === "shield" && !/pause|slow|cut|isolate|lossy|clock/.test(one.kind) && one.t < t,
      ).length;
    const over = judged.find(({ t, mostFetches }) => mostFetches > 4 + colds(t));
    if (judged.length)
      expect(!over, over?.t ?? 0, () => `${over?.node} was asked ${over?.mostFetches} times for one segment`);
  }
}
