// Checks that depend on time. They count only within the promises, and if the clients and machine kept up.
import { groupBy, nameOf, overlaps, replyOf } from "./history.mjs";
import { checksumIn } from "./playlist.mjs";
import { PROBE_MS } from "./probes.mjs";

/** @import { Check } from "./answers.mjs" */
/** @import { History } from "./history.mjs" */

/** The promise's 4 s, and the time until a probe looks again. */
const VISIBLE_MS = 4000 + PROBE_MS;

/**
 * When an edge must have shown what was published at `t`: the first 4 s in which it was live and probed.
 * @param {History} history @param {string} edge @param {string} path @param {number} t
 * @returns {number} NaN if there was no such time before the entry left the playlist.
 */
function dueAt(history, edge, path, t) {
  const watch = history.run.watch.find((one) => one.path === path);
  let from = Math.max(t, watch?.t ?? NaN);
  // An edge that has lost one shield is still live.
  const faults = history.faulty.filter(({ node, kind }) => node === edge && kind !== "cut-one-link");
  const oneLink = history.faulty.filter(({ node, kind }) => node === edge && kind === "cut-one-link");
  const bothWays = oneLink.filter((cut) =>
    history.faulty.some((one) => one.role === "shield" && overlaps(one, cut.t, cut.end)),
  );
  for (const span of [...faults, ...bothWays, ...history.beyond].sort((a, b) => a.t - b.t)) {
    if (overlaps(span, from, from + VISIBLE_MS)) from = span.end;
  }
  return from - t < 20_000 && from + VISIBLE_MS < Number(watch?.end) ? from + VISIBLE_MS : NaN;
}

/** @type {Check} */
export function fourSeconds(history, expect) {
  const fetched = history.run.get.filter(
    (get) => get.who === "probe" && get.what === "segment" && get.status === 200,
  );
  const fetches = groupBy(fetched, (get) => `${get.edge} ${checksumIn(get.path)}`);
  for (const [segment, acknowledged] of history.published) {
    const checksum = segment.sha.slice(0, 16);
    const listed = history.firstListed.get(checksum);
    if (!listed || history.loweredAt(acknowledged)) continue;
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
      ({ get, list }) =>
        get.channel === channel && takeOf(list.entries.at(-1)?.checksum ?? "")?.take === take,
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
    const path = history.firstListed.get(puts[0].shas[0].slice(0, 16))?.path ?? "";
    for (const edge of history.names("edge")) {
      const due = dueAt(history, edge, path, t);
      const got = shown.find(({ get }) => get.edge === edge && get.path === path)?.get.end ?? Infinity;
      if (due)
        expect(got <= due, t, () => `${edge} showed the end of ${name} ${Math.round(got - due)} ms late`);
    }
  }
}

/**
 * A restart that reaches only another origin is held until the old copy has been silent for 3 s.
 * @param {History} history @param {string} origin @param {string} [sha] A segment of the new take.
 */
function heldUntil({ run, made }, origin, sha = "") {
  const segment = made.get(sha.slice(0, 16));
  const old = run.put.filter(({ channel, what, status, ends, shas }) => {
    const listed = made.get(shas.at(-1)?.slice(0, 16) ?? "");
    const before = channel === segment?.channel && listed?.take === segment.take - 1;
    return before && what === "playlist" && status > 0 && !ends && segment.t - listed.t < 3000;
  });
  return old.some((put) => put.origin === origin) ? -Infinity : Math.max(...old.map(({ end }) => end)) + 3000;
}

/** A sound origin takes each upload in under a second. A late copy may be told so. @type {Check} */
export function publishing(history, expect) {
  for (const { t, end, origin, channel, what, status, said, shas } of history.run.put) {
    if (!history.covered(t, end) || !history.sound(origin, t - 1000, end)) continue;
    const late = status === 409 && t - Number(history.made.get(shas.at(-1)?.slice(0, 16) ?? "")?.t) > 1000;
    const prompt = (status === 200 || status === 202 || late) && end - t < 1000;
    const fine =
      prompt || (what === "playlist" && status <= 202 && end < heldUntil(history, origin, shas[0]) + 1000);
    expect(
      fine,
      t,
      () => `${origin} took ${Math.round(end - t)} ms over a ${what} of ${channel}: ${status} ${said.trim()}`,
    );
  }
}

/** A sound edge answers an admitted viewer before the player gives up. @type {Check} */
export function answered(history, expect) {
  for (const get of history.run.get.filter(({ who }) => who === "rewinder")) {
    const excused = () => !history.covered(get.t, get.end) || !history.sound(get.edge, get.t - 4000, get.end);
    expect(get.status > 0 || excused(), get.t, () => replyOf(get));
  }
}

/** A viewer may stall only when its packager was late or broke off. @type {Check} */
export function noStalls(history, expect) {
  const { run } = history;
  const slow = run.put.filter((put) => put.status === 0 && !history.sound(put.origin, put.t, put.end));
  const copied = new Set(
    run.made.map(({ channel }) => channel).filter((channel) => channel.startsWith("match")),
  );
  const excuses = [...run.mishap, ...slow.filter(({ channel }) => !copied.has(channel))];
  const stalls = groupBy(run.stall, ({ session }) => session);
  for (const { session, who, what, status, t } of run.get) {
    if (what !== "master" || status !== 200 || who === "probe") continue;
    const stall = stalls
      .get(session)
      ?.find(
        ({ t, channel }) =>
          history.covered(t - 6000, t) &&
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

/** With no crowd, the edges have room. @type {Check} */
export function roomIsUsed(history, expect) {
  for (const get of history.run.get.filter(({ what, status }) => what === "master" && status)) {
    const crowded = history.run.crowd.some((crowd) => overlaps(crowd, get.t - 8000, get.end));
    if (crowded || !history.covered(get.t, get.end) || !history.sound(get.edge, get.t - 4000, get.end))
      continue;
    expect(get.status !== 503, get.t, () => replyOf(get));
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
      t,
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
