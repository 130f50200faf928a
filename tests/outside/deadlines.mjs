// Checks that depend on time. They count only within the promises, and each says which lags can excuse it.
import { eventOf, groupBy, nameOf, overlaps, replyOf } from "./history.mjs";
import { LONG_LAG_MS } from "./lags.mjs";
import { DIED } from "./packager.mjs";
import { justAdmitted, leastTaken, longestRetries, mostTaken } from "./places.mjs";
import { checksumIn, follow } from "./playlist.mjs";
import { PROBE_MS } from "./probes.mjs";
import { CHUNKS, FIRST_SITE, SEGMENT_MS } from "./stage.mjs";

/** @import { Check } from "./answers.mjs" */
/** @import { History } from "./history.mjs" */

/** The promise's 4 s, and the time until a probe looks again. */
const VISIBLE_MS = 4000 + PROBE_MS;
/** A restart that reaches only another origin waits for this much silence. */
const HOLD_MS = 2800;
/** A missing segment is waited for this long. */
const GIVE_UP_MS = 2500;
/** The guard on the time from publishing to listing. */
const LISTING_MS = 1000;
/** Lowering lasts this long at most after its cause: 20 s, and 8 s for each rung, twice over. */
const LOWERED_MS = 90_000;
/** The guard on the wait for a segment. */
const WAIT_MS = 500;
/** A player gives a request up after this long without progress. */
const PATIENCE_MS = 2000;

/** The miss of something that began at `t` and was `due`. @param {number} t @param {number} due @param {number} got */
const late = (t, due, got) => () => ({ t, end: got, by: got - due });

/** An edge that was short of processor time may take itself for full for 20 s. @param {import("./types.js").Span} get */
const starved =
  ({ t, end }) =>
  () => ({ t: t - 20_000, end, by: LONG_LAG_MS, of: ["edge", "router"] });

/**
 * When an edge must have shown what was published at `t`: the first 4 s in which it was live and probed.
 * @param {History} history @param {string} edge @param {string} path @param {number} t
 * @returns {number} NaN if there was no such time before the entry left the playlist.
 */
function dueAt(history, edge, path, t) {
  const watch = history.run.watch.find((one) => one.path === path);
  let from = Math.max(t, watch?.t ?? NaN);
  for (const span of [...history.outages(edge).spans, ...history.beyond].sort((a, b) => a.t - b.t)) {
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
  const upsets = [...run.downtime, ...run.made.filter((made) => !owed.has(made))];
  const times = new Map(published);
  for (const [segment, t] of owed) {
    const upset = upsets.some((one) => one.channel === segment.channel && one.t < t && one.t > t - 8000);
    const latest = upset ? t + HOLD_MS + GIVE_UP_MS : t;
    if (history.covered(t - 8000, latest))
      times.set(segment, Math.min(latest, times.get(segment) ?? Infinity));
  }
  return times;
}

/** Above a ceiling the deadline holds for what is listed in the segment's place. @type {Check} */
export function fourSeconds(history, expect) {
  const fetched = history.run.get.filter(
    (get) => get.who === "probe" && get.what === "segment" && get.status === 200,
  );
  const fetches = groupBy(fetched, (get) => `${get.edge} ${checksumIn(get.path)}`);
  const looks = groupBy(
    history.playlists.filter(({ get }) => get.who === "probe"),
    ({ get }) => get.edge + get.path,
  );
  for (const [segment, acknowledged] of publications(history)) {
    const listings = history.listings(segment);
    if (!listings.length) continue;
    const path = listings[0].get.path.replace("-rewind", "");
    const t = Math.min(acknowledged, listings[0].get.end);
    for (const edge of history.names("edge")) {
      const due = dueAt(history, edge, path, t);
      if (!due) continue;
      const listed =
        looks.get(edge + path)?.find(({ list }) => list.last >= listings[0].number)?.get.end ?? Infinity;
      const gets = listings.flatMap(({ shown }) => fetches.get(`${edge} ${shown.sha.slice(0, 16)}`) ?? []);
      const got = Math.max(listed, Math.min(...gets.map(({ end }) => end)));
      expect(
        got <= due,
        t,
        () => `${edge} had ${nameOf(segment)} ${Math.round(got - due)} ms late`,
        late(t, due, got),
      );
    }
  }
}

/** A part that one edge has listed is given by every live edge in 4 s. @type {Check} */
export function partsInFourSeconds(history, expect) {
  const { run, parts } = history;
  const given = groupBy(
    run.partGet.filter(({ status }) => status === 200),
    ({ edge, path }) => edge + path,
  );
  /** @param {string} edge @param {string} path */
  const givenAt = (edge, path) => Math.min(...(given.get(edge + path) ?? []).map(({ end }) => end));
  for (const { get, part, path } of parts.listed.values()) {
    const segment = follow(get.path, `${parts.entries.get(`${get.path} ${part.number}`)?.entry.uri}`);
    const [t, due] = [get.end, get.end + VISIBLE_MS];
    for (const edge of history.names("edge")) {
      // The session waits 8 s for a reload that a fault has swallowed.
      if (!history.covered(t, due) || !history.live(edge, t - 8000, due)) continue;
      const got = givenAt(edge, path);
      // A client that lags may never see the part listed, and fetch only its segment.
      const caughtUp = got < Infinity ? got : Math.max(givenAt(edge, segment), due + LONG_LAG_MS);
      expect(
        got <= due,
        t,
        () => `${edge} had ${path} ${Math.round(got - due)} ms late`,
        late(t, due, caughtUp),
      );
    }
  }
}

/** The 4 s hold on an edge where nobody watches the channel. @type {Check} */
export function idleEdgesShow(history, expect) {
  for (const { t, end, edge, came } of history.run.coldLook) {
    const [due, got] = [t + VISIBLE_MS, came ? end : Infinity];
    if (history.covered(t, due) && history.live(edge, t - 1000, due))
      expect(
        got <= due,
        t,
        () => `${edge} had an idle channel's segment ${Math.round(got - due)} ms late`,
        late(t, due, got),
      );
  }
}

/** An `end` or `take-down` succeeds with one origin faulty. @type {Check} */
export function ordersSucceed(history, expect) {
  for (const { t, end, order, done } of history.run.bar)
    if (history.covered(t, end)) expect(done, t, () => `${order} failed`);
}

/** A revoked session gets 403 in 2 s on every live edge, and no other does, 2 s after its own revocation was lifted. @type {Check} */
export function revocationsHold(history, expect) {
  for (const { t, end, edge, revoked, status } of history.run.revocation) {
    if (!status || !history.covered(t - 2000, end) || !history.live(edge, t - 2000, end)) continue;
    expect(
      (status === 403) === revoked,
      t,
      () => `${edge} gave ${status} to a session that was ${revoked ? "" : "not "}revoked`,
      late(t, t + 1000, t + 2000),
    );
  }
}

/** A final end shows in 4 s, and one that uploads follow within 3 s never does. @type {Check} */
export function endsShow(history, expect) {
  const { run, made, playlists } = history;
  const takeOf = (/** @type {string} */ sha) => made.get(sha.slice(0, 16));
  const accepted = (/** @type {import("./types.js").Put} */ put) =>
    put.status >= 200 && put.status < 300 && put.what === "playlist";
  const ended = playlists.filter(({ list }) => list.ended);
  const takes = groupBy(
    run.put.filter((put) => put.ends && put.shas.length),
    (put) => `${put.channel} ${takeOf(put.shas[0])?.take}`,
  );
  for (const [name, puts] of takes) {
    const { channel, take } = takeOf(puts[0].shas[0]) ?? { take: NaN };
    const sent = Math.min(...puts.map(({ t }) => t));
    const resumed = run.made.find((one) => one.channel === channel && one.take === take + 1)?.t ?? Infinity;
    const next = run.put.filter((put) => put.channel === channel && put.t >= resumed);
    const shown = ended.filter(
      ({ get }) => get.channel === channel && history.lastTakes.get(eventOf(get)) === take,
    );
    if (next.some((put) => accepted(put) && put.end < sent + 2500)) {
      expect(
        !shown.length,
        sent,
        () => `${name} ended, although uploads resumed`,
        () => ({ t: sent, end: sent + 3000, by: 500 }),
      );
    }
    const renditions = [...groupBy(puts.filter(accepted), (put) => takeOf(put.shas[0])?.rendition).values()];
    const t = Math.max(...renditions.map((copies) => Math.min(...copies.map(({ end }) => end))));
    const lossy = run.made.some(
      (one) => one.channel === channel && one.take === take && one.t > t - 4000 && !history.owed.has(one),
    );
    if (renditions.length < 3 || lossy || next.some((put) => put.t < t + VISIBLE_MS)) continue;
    const path = history.firstListed.get(puts[0].shas[0].slice(0, 16))?.path.replace("-rewind", "") ?? "";
    for (const edge of history.names("edge")) {
      const due = dueAt(history, edge, path, t);
      const got = shown.find(({ get }) => get.edge === edge && get.path === path)?.get.end ?? Infinity;
      if (due)
        expect(
          got <= due,
          t,
          () => `${edge} showed the end of ${name} ${Math.round(got - due)} ms late`,
          late(t, due, got),
        );
    }
  }
}

/**
 * Until when a playlist may be held: if it is of an unnamed restart that is not yet published, and goes to an origin that the
 * old copy did not reach, until that copy has been silent for long enough.
 * @param {History} history @param {import("./types.js").Put} put
 */
function heldUntil(history, put) {
  const segment = history.segment(put.shas[0]);
  if (!segment || segment.named) return -Infinity;
  const earlier = history.run.put.flatMap((one) => {
    const newest = history.segment(one.shas.at(-1));
    const counts =
      one.what === "playlist" && one.status > 0 && one.t < put.end && one.channel === put.channel;
    return counts && newest ? [{ ...one, newest }] : [];
  });
  const published = earlier.some(
    ({ newest, status, end }) =>
      newest.take === segment.take && newest.rendition === segment.rendition && status === 200 && end < put.t,
  );
  const old = earlier.filter(
    ({ newest, ends }) => newest.take === segment.take - 1 && !ends && segment.t - newest.t < HOLD_MS,
  );
  if (published || old.some(({ origin }) => origin === put.origin)) return -Infinity;
  return Math.max(...old.map(({ end }) => end)) + HOLD_MS;
}

/**
 * Until when a playlist may be held because its segments stand behind one that has not come.
 * @param {History} history @param {import("./types.js").Put} put
 */
function behindMissing(history, put) {
  const newest = history.segment(put.shas.at(-1));
  const missing = history.run.made.some(
    (made) =>
      made.channel === put.channel &&
      made.slot < Number(newest?.slot) &&
      made.rendition === newest?.rendition &&
      made.t > put.t - SEGMENT_MS - GIVE_UP_MS - LISTING_MS &&
      !(Number(history.handedIn.get(made)) < put.t),
  );
  return missing ? put.t + GIVE_UP_MS : -Infinity;
}

/** A sound origin answers each upload in under a second. `neverRefused` judges a 4xx. @type {Check} */
export function publishing(history, expect) {
  for (const put of history.run.put) {
    const { t, end, origin, channel, what, status, said } = put;
    if (said === DIED || !history.covered(t, end) || !history.sound(origin, t - 1000, end)) continue;
    const answered = status > 0 && status < 500;
    const held = () =>
      what === "playlist" && end < Math.max(heldUntil(history, put), behindMissing(history, put)) + 1000;
    const fine = (answered && end - t < 1000) || ((answered || said === "no progress") && held());
    expect(
      fine,
      t,
      () => `${origin} took ${Math.round(end - t)} ms over a ${what} of ${channel}: ${status} ${said.trim()}`,
      () => ({
        t,
        end,
        by: answered || said === "no progress" ? end - t - 1000 : Infinity,
        of: ["clients", "origin"],
      }),
    );
  }
}

/**
 * A live edge or router breaks no player's connection, and leaves none without progress until it gives up.
 * Behind an uplink that is below the bitrate only the 4 s and the stalls are promised.
 * @type {Check}
 */
export function answered(history, expect) {
  const narrowed = history.setup.nodes.filter(({ site }) => site === FIRST_SITE).map(({ name }) => name);
  for (const get of history.run.get.filter(({ who }) => !/probe|sweep|greedy|stopper/.test(who))) {
    const thin = () =>
      get.body === "no progress" &&
      narrowed.includes(get.edge) &&
      history.run.thin.some((one) => one.share < 1 && overlaps(one, get.t, get.end));
    const excused = () =>
      thin() || !history.covered(get.t, get.end) || !history.live(get.edge, get.t - 4000, get.end);
    expect(
      get.status > 0 || excused(),
      get.t,
      () => replyOf(get),
      late(get.t, get.t + WAIT_MS, get.body === "no progress" ? get.end : Infinity),
    );
  }
}

/**
 * How far behind real time a channel's packager was for a session: its downtime since the session began, unless it
 * has a backup, and the wait for a recent segment that never came. Time that it spent on silent origins is not its own.
 * @param {History} history @param {import("./types.js").Events["stall"]} stall @param {number} joined
 */
function packagerDelay({ run, handedIn }, { channel, t, end }, joined) {
  const down = run.downtime.filter(
    (one) => one.channel === channel && !one.source && overlaps(one, joined - 6000, end),
  );
  const recent = run.made.filter((made) => made.channel === channel && made.t > t - 8000 && made.t < end);
  const lost = recent.some((made) => !made.source && !handedIn.has(made));
  return down.reduce((sum, one) => sum + one.end - one.t, 0) + (lost ? SEGMENT_MS + GIVE_UP_MS : 0);
}

/**
 * How long a player waited on edges that were not live, if no buffer could outlast that: it had only its first
 * segment, or met two such edges in a row.
 * @param {History} history @param {import("./types.js").Get[]} gets The session's @param {import("./types.js").Span} stall
 */
function hopelessWait(history, gets, { t, end }) {
  const waits = gets.filter(
    (get) =>
      get.body === "no progress" && overlaps(get, t - 6000, end) && !history.live(get.edge, get.t, get.end),
  );
  const had = gets.filter((get) => get.what === "segment" && get.status === 200 && get.end < t).length;
  const hopeless = had === 1 || new Set(waits.map(({ edge }) => edge)).size > 1;
  return hopeless ? waits.reduce((sum, get) => sum + get.end - get.t, 0) : 0;
}

/** A viewer stalls for no longer than its packager was late, or than it waited beyond its buffer on silent edges. @type {Check} */
export function noStalls(history, expect) {
  const { run } = history;
  const stalls = groupBy(run.stall, ({ session }) => session);
  const sessions = groupBy(
    run.get.filter(({ session }) => stalls.has(session)),
    ({ session }) => session,
  );
  for (const { session, who, what, status, t } of run.get) {
    if (what !== "master" || status !== 200 || !/viewer|hopper|newcomer/.test(who)) continue;
    // A player never makes up the delay that it had when it joined.
    const misses = (stalls.get(session) ?? [])
      .map((one) => {
        const owed = packagerDelay(history, one, t) + hopelessWait(history, sessions.get(session) ?? [], one);
        return { ...one, by: one.end - one.t - (owed > PROBE_MS ? owed : 0) };
      })
      .filter((one) => one.by > 0 && history.covered(one.t - 6000, one.t));
    if (!misses.length) expect(true, t, () => "");
    for (const { t, end, by, channel, why } of misses)
      expect(
        false,
        t,
        () => `A ${who} of ${channel} (session ${session}) stalled ${Math.round(end - t)} ms: ${why}`,
        () => ({ t: t - 6000, end, by }),
      );
  }
}

/** Nobody is admitted to an edge with 85% of its places taken. @type {Check} */
export function reserveIsKept(history, expect) {
  const room = Math.ceil(history.setup.maxViewers * 0.85) || Infinity;
  const [taken, admitted] = [leastTaken(history.direct), justAdmitted(history.direct)];
  for (const get of history.masters.filter(({ status }) => status === 200)) {
    const from = get.t - 6000;
    if (!history.sound(get.edge, from, get.end)) continue;
    // Beyond the promises players give up requests, which closes their connections and frees their places.
    const others = Math.max(admitted(get) - 1, history.covered(from, get.end) ? taken(get) : 0);
    expect(
      others < room,
      get.t,
      () => `${others} of ${room} places were taken: ${replyOf(get)}`,
      () => ({ t: from, end: get.end, by: PATIENCE_MS }),
    );
  }
}

/** A `Retry-After` above 15 s needs many refusals just before it. @type {Check} */
export function retriesAreShort(history, expect) {
  for (const [get, longest] of longestRetries(history)) {
    if (get.status)
      expect(
        !(Number(get.retryAfter) > longest),
        get.t,
        () => `${replyOf(get)}, Retry-After ${get.retryAfter}`,
        // The limit leaves a second for timing.
        () => ({ t: get.t - 10_000, end: get.end, by: 1000, of: ["clients", "edge", "router"] }),
      );
  }
}

/** No edge that must answer by itself refuses with less than 85% of its places taken. @type {Check} */
export function roomIsUsed(history, expect) {
  const room = Math.floor(history.setup.maxViewers * 0.85) || Infinity;
  const taken = mostTaken(history.direct);
  for (const get of history.masters.filter(({ follows }) => !follows || !history.setup.pooled)) {
    if (!history.covered(get.t, get.end) || !history.live(get.edge, get.t - 4000, get.end)) continue;
    const full = () => taken(get) >= room;
    expect(
      get.status !== 503 || full(),
      get.t,
      () => `With ${taken(get)} of ${room} places taken, ${replyOf(get)}`,
      starved(get),
    );
  }
}

/** A player is refused only once 80% of the live edges' places are in use, wherever it asks. @type {Check} */
export function fleetIsUsed(history, expect) {
  const room = Math.floor(history.setup.maxViewers * 0.85) || Infinity;
  const taken = mostTaken(history.direct);
  for (const get of history.masters.filter(({ follows }) => follows && history.setup.pooled)) {
    const live = (/** @type {string} */ edge) => history.live(edge, get.t - 4000, get.end);
    if (!history.covered(get.t, get.end) || !live(get.edge)) continue;
    const edges = get.status === 503 ? history.names("edge").filter(live) : [];
    const used = edges.reduce((sum, edge) => sum + Math.min(room, taken({ ...get, edge })), 0);
    const places = edges.length && edges.length * room;
    expect(
      used >= 0.8 * places,
      get.t,
      () => `With ${used} of ${places} places taken, ${replyOf(get)}`,
      starved(get),
    );
  }
}

/** A redirect leads to an edge with room, so not to one that has been dead or silent for a second. A node that is cut off must not guess. @type {Check} */
export function redirectsLeadToLife(history, expect) {
  const dead = history.faulty.filter(({ kind }) => /kill|terminate|pause|isolate|silent/.test(kind));
  for (const get of history.run.get.filter(({ to }) => to)) {
    if (!history.covered(get.t, get.end) || !history.reachable(get.edge, get.t, get.end)) continue;
    const gone = dead.find(
      ({ node, down }) => node === get.to?.edge && down.t < get.t - 1000 && down.end > get.end,
    );
    expect(
      !gone,
      get.t,
      () =>
        `${replyOf(get)}, to ${gone?.node} ${Math.round(get.t - Number(gone?.down.t))} ms after its fault`,
      late(Number(gone?.down.t), Number(gone?.down.t) + 1000, get.t),
    );
  }
}

/** Only an operator, an uplink below the bitrate or too many faults lower a site. Rude clients, a failed node and another site's link do not. @type {Check} */
export function bitrateIsKept(history, expect) {
  const { run, beyond } = history;
  const inSite = [
    ...run.ceiling.filter(({ bandwidth }) => bandwidth),
    ...run.thin.filter(({ share }) => share < 1),
  ];
  /** @param {import("./types.js").Get} get */
  const hasCause = (get) =>
    [beyond, history.oneSite || (history.siteOf(get) ?? FIRST_SITE) === FIRST_SITE ? inSite : []].some(
      (causes) => causes.some((cause) => overlaps(cause, get.t - LOWERED_MS, get.end)),
    );
  const replies = history.playlists.map(({ get }) => get);
  let [began, last] = [-Infinity, -Infinity];
  for (const gets of groupBy(replies, ({ end }) => Math.floor(end / 1000)).values()) {
    const get = gets.find((one) => one.lowered && !hasCause(one));
    if (get && get.end - last > 2 * SEGMENT_MS) began = get.end;
    last = get?.end ?? last;
    // Only a lag just before the ceiling can have made a segment late enough for it.
    const miss = () => ({
      t: began - 3 * SEGMENT_MS,
      end: began,
      by: last - began < LOWERED_MS ? LONG_LAG_MS : Infinity,
    });
    expect(!get, gets[0].t, () => `A ceiling of ${get?.lowered} for no cause: ${get && replyOf(get)}`, miss);
  }
}

/**
 * With two encoders the stream goes on when one dies, changes source only then or on an order, and obeys the order.
 * @type {Check}
 */
export function backupTakesOver(history, expect) {
  const { run, versions, handedIn } = history;
  const paired = run.made.filter(({ source }) => source);
  const aired = new Map();
  for (const { get, list } of versions) {
    for (const { checksum, number } of list.entries) {
      const made = history.segment(checksum);
      if (made?.source && !aired.has(number)) aired.set(number, { ...made, listed: get.end });
    }
  }
  const rows = [...aired].sort(([a], [b]) => a - b).map(([, row]) => row);
  rows.forEach((row, i) => {
    const next = rows[i + 1];
    const due = row.t + SEGMENT_MS + HOLD_MS + LISTING_MS;
    const sent = paired.some(
      (made) => made.t > row.t + SEGMENT_MS / 2 && Number(handedIn.get(made)) < due - 2 * LISTING_MS,
    );
    if (!history.covered(row.t - 4000, due) || !sent) return;
    expect(
      next?.listed <= due,
      row.t,
      () => `The segment after ${nameOf(row)} came ${Math.round(next?.listed - due)} ms late`,
      late(row.t, due, next?.listed ?? Infinity),
    );
    if (!next || next.source === row.source) return;
    const died = run.downtime.some((one) => one.source === row.source && overlaps(one, row.t, next.listed));
    const ordered = run.switch.some(
      (one) => one.source === next.source && overlaps(one, row.t - 6000, next.listed),
    );
    const stopped = !paired.some((made) => made.source === row.source && made.slot > row.slot);
    expect(
      died || stopped || ordered,
      row.t,
      () => `${next.source} took over for no cause, after ${nameOf(row)}`,
      () => ({
        t: row.t + SEGMENT_MS,
        end: next.listed,
        by: HOLD_MS - SEGMENT_MS,
        of: ["clients", "origin"],
      }),
    );
  });
  for (const { t, end, source, done } of run.switch) {
    const up = !run.downtime.some((one) => one.source === source && overlaps(one, t - 4000, end + 6000));
    const began = paired.some((made) => made.source === source && made.t < t - 2000);
    if (!up || !began || !history.covered(t, end + 6000)) continue;
    const obeyed = rows.some((row) => row.source === source && row.listed > t && row.listed < end + 6000);
    expect(
      done && obeyed,
      t,
      () => `The order to switch to ${source} ${done ? "was not obeyed" : "failed"}`,
      () => ({ t, end: end + 6000, by: SEGMENT_MS }),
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
      late(from, from + 30_000, whole ? end : Infinity),
    );
  }
}

/** A shield, edge or router is ready 4 s after its fault, unaided. @type {Check} */
export function readyInTime(history, expect) {
  for (const { t, end, node, ready } of history.run.comeback) {
    if (!history.covered(t, end)) continue;
    const text = () => `${node} was ${ready ? "" : "not "}ready ${Math.round(end - t)} ms after its fault`;
    expect(ready && end - t < 4000, t, text, late(t, t + 4000, ready ? end : Infinity));
  }
}

/** Bytes that go bad under a running origin show in 15 s. @type {Check} */
export function rotShows({ run }, expect) {
  for (const { t, end, node, unnoticed } of run.rot)
    expect(
      !unnoticed,
      t,
      () => `${node} said that it was whole ${Math.round(end - t)} ms after ${unnoticed} files went bad`,
    );
}

/** Faults that a shield's cache outlasts. */
const LEAVES_WARM = /pause|slow|cut|isolate|lossy|clock|drain/;

/**
 * Summed over the origins, a file is fetched once with no fault, and else 4 times and once for each shield that lost it.
 * @param {History} history @param {import("./types.js").Expect} expect
 * @param {(sha: string) => { t: number, name: string } | undefined} find When it was made, if it is to be judged.
 */
function boundFetches(history, expect, find) {
  const { run, faulty } = history;
  for (const [sha, counts] of groupBy(run.fetches, (one) => one.sha)) {
    const segment = find(sha);
    const latest = new Map();
    const totals = counts.map(({ t, node, life, count }) => {
      latest.set(`${node} ${life}`, count);
      const from = Number(segment?.t);
      const calm = ![...faulty, ...run.thin].some((one) => overlaps(one, from - 10_000, t));
      const colds = faulty.filter(
        (one) => one.role === "shield" && !LEAVES_WARM.test(one.kind) && overlaps(one, from, t),
      );
      return {
        t,
        sum: [...latest.values()].reduce((sum, one) => sum + one),
        bound: calm ? 1 : 4 + colds.length,
      };
    });
    if (!segment || !history.covered(segment.t, totals[0].t)) continue;
    const over = totals.find(({ t, sum, bound }) => sum > bound && history.covered(segment.t, t));
    expect(
      !over,
      segment.t,
      () => `${segment.name} was fetched ${over?.sum} times, and the bound is ${over?.bound}`,
      // A lag is a fault, so it lifts the bound to that for faults.
      () => ({ t: segment.t, end: Number(over?.t), by: Number(over?.sum) > 4 ? Infinity : LONG_LAG_MS / 2 }),
    );
  }
}

/** @type {Check} */
export function fetchesAddUp(history, expect) {
  boundFetches(history, expect, (sha) => {
    const segment = history.segment(sha);
    return segment && { t: segment.t, name: nameOf(segment) };
  });
}

/** The same bound holds for each part, and each segment of a low-latency channel. @type {Check} */
export function partFetchesAddUp(history, expect) {
  const { chunks, ends } = history.parts;
  boundFetches(history, expect, (sha) => {
    const checksum = sha.slice(0, 16);
    const made = chunks.get(checksum) ?? ends.get(checksum);
    return made && { t: made.t, name: `The ${chunks.has(checksum) ? "part" : "segment"} ${checksum}` };
  });
}

/** By the metrics, which a remote cluster has too: one fetch for each segment until the first fault, and then at each origin 4 and one for each fault of a shield. @type {Check} */
export function originFetches(history, expect) {
  const { run } = history;
  const origins = history.names("origin");
  const samples = run.sample.filter(({ node }) => origins.includes(node));
  const firstFault = Math.min(...[...run.fault, ...run.thin].map(({ t }) => t));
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
    // A take's first two segments are fetched whole, and the others only as parts.
    const parts = run.chunk.filter(({ slot, index }) => slot >= 2 || index === CHUNKS - 1);
    const segments = [...run.made, ...parts].filter((made) => made.t < t).length;
    expect(
      fetches <= segments,
      t,
      () => `${fetches} origin fetches for ${segments} segments, with no fault`,
      () => ({ t: run.made[0].t, end: t, by: LONG_LAG_MS }),
    );
  }
  for (const series of groupBy(samples, ({ node, life }) => `${node} ${life}`).values()) {
    const judged = series.filter(({ t }) => history.covered(series[0].t - 10_000, t));
    const colds = (/** @type {number} */ t) =>
      history.faulty.filter((one) => one.role === "shield" && !LEAVES_WARM.test(one.kind) && one.t < t)
        .length;
    const over = judged.find(({ t, mostFetches }) => mostFetches > 4 + colds(t));
    if (judged.length)
      expect(!over, over?.t ?? 0, () => `${over?.node} was asked ${over?.mostFetches} times for one segment`);
  }
}
