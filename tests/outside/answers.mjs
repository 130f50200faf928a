// Checks for wrong answers and losses. No fault and no slow machine excuses these.
import { MOST_HOPS } from "./client.mjs";
import { eventOf, groupBy, nameOf, overlaps, replyOf } from "./history.mjs";
import { checksumIn, follow, parseMedia } from "./playlist.mjs";
import { sha256 } from "./record.mjs";
import { BANDWIDTHS, SEGMENT_MS } from "./stage.mjs";

/** @typedef {(history: import("./history.mjs").History, expect: import("./types.js").Expect) => void} Check */

/** A file has the uploaded bytes, and a declared gap has none. @type {Check} */
export function bytes({ run, made, inits, versions }, expect) {
  const gaps = new Set(
    versions.flatMap(({ get, list }) =>
      list.entries.filter(({ gap }) => gap).map(({ uri }) => follow(get.path, uri)),
    ),
  );
  for (const get of run.get.filter(({ what }) => what !== "master")) {
    if (get.status !== 200) continue;
    const checksum = checksumIn(get.path);
    const due = gaps.has(get.path) ? sha256("") : (made.get(checksum) ?? inits.get(checksum))?.sha;
    const right = get.what === "playlist" || due === get.body;
    expect(right, get.t, () => `Not the uploaded bytes: ${replyOf(get)}`);
    expect(!get.badDigest, get.t, () => `Repr-Digest is not the body's: ${replyOf(get)}`);
  }
}

/** Only an edge's own failure cuts a body. Being cut off from all other nodes, drained or asked to stop does not. @type {Check} */
export function wholeBodies(history, expect) {
  for (const get of history.run.get.filter(({ status, cut }) => status === 200 || cut)) {
    expect(!get.cut || history.failed(get.edge, get.t, get.end), get.t, () => `A cut body: ${replyOf(get)}`);
  }
}

/** @type {Check} */
export function storedTwice({ run, faulty }, expect) {
  for (const { t, sha, count } of run.copies) {
    // A disk may have been damaged between the upload and the look.
    const damaged = faulty.some(
      (fault) => /(empty|old|corrupt)-disk|rot/.test(fault.kind) && overlaps(fault, t - 5000, t),
    );
    expect(count >= (damaged ? 1 : 2), t, () => `${sha} was on ${count} disks when it was acknowledged`);
  }
}

/** @type {Check} */
export function nothingLost(history, expect) {
  const { run, published, owed, firstListed, made, setup } = history;
  for (const [segment, t] of new Map([...published, ...owed])) {
    const listed = firstListed.has(segment.sha.slice(0, 16)) || history.hidden(segment);
    expect(listed, t, () => `${nameOf(segment)} was acknowledged and never listed`);
  }
  const swept = new Set(
    run.get.filter((get) => get.who === "sweep" && get.status === 200).map((get) => get.body),
  );
  const last = run.sweep[0]?.end ?? -Infinity;
  expect(run.sweep.length > 0, run.made[0]?.t, () => "The run has no sweep");
  // The sweep knows the URLs of the probes' sessions, whose site may have been lowered when another was not.
  const probed = history.playlists.filter(({ get }) => get.who === "probe" || get.who === "sweep");
  const lists = new Set(probed.map(({ list }) => list));
  for (const checksum of new Set(
    [...lists].flatMap(({ entries }) => entries.map((entry) => entry.checksum)),
  )) {
    const segment = made.get(checksum);
    if (!segment || last - segment.t > setup.retention) continue;
    expect(swept.has(segment.sha), last, () => `The sweep could not fetch ${nameOf(segment)}`);
  }
}

/**
 * No packager here sends anything wrong. So the one refusal that it can earn is a 409 for a playlist that lists a file
 * which came too late to be published. In a run with no name, that may be an earlier run's file of the same name.
 * `publishing` judges a 503.
 * @type {Check}
 */
export function neverRefused(history, expect) {
  const answered = history.run.put.filter((put) => put.status);
  const unlisted = history.run.made.filter(
    (made) => !history.firstListed.has(made.sha.slice(0, 16)) && !history.prompt.has(made),
  );
  /** @param {import("./types.js").Put} put */
  const missed = (put) =>
    put.shas.some((sha) => {
      const listed = history.segment(sha);
      const namesake = (/** @type {import("./types.js").Made} */ { channel, name, take, t }) =>
        listed &&
        !listed.named &&
        channel === listed.channel &&
        name === listed.name &&
        take < listed.take &&
        t > listed.t - 10_000;
      return unlisted.some(
        (made) => (made === listed || namesake(made)) && Number(history.firstSent.get(made.sha)) < put.end,
      );
    });
  for (const put of answered) {
    const { t, origin, what, status, said, shas } = put;
    const newest = history.segment(shas.at(-1));
    const tooLate = status === 409 && missed(put);
    expect(
      tooLate || [200, 202, 503].includes(status),
      t,
      () => `${origin} refused a ${what}${newest ? ` at ${nameOf(newest)}` : ""}: ${status} ${said.trim()}`,
    );
  }
}

/** A playlist gets 200 only once its newest segment has come. @type {Check} */
export function repliesAreTrue(history, expect) {
  for (const { t, end, origin, what, status, shas } of history.run.put) {
    const newest = history.segment(shas.at(-1));
    if (what !== "playlist" || status !== 200 || !newest) continue;
    const sent = Number(history.firstSent.get(newest.sha)) < end;
    expect(sent, t, () => `${origin} said 200 before the upload of ${nameOf(newest)}`);
  }
}

/** @param {import("./types.js").Get} get */
const timedOut = ({ awaited, status }) => awaited !== undefined && status === 503;

/**
 * A blocking reload gets a playlist only with its number or the end marker. It gets 503 only after three target durations,
 * and from a live edge only if that had not listed the number a second before they were over.
 * @type {Check}
 */
export function reloadsBlock(history, expect) {
  const { run, playlists } = history;
  /** @param {(typeof playlists)[0]["list"]} list @param {number} [awaited] */
  const answers = (list, awaited) => list.last >= Number(awaited) || list.ended;
  for (const { get, list } of playlists.filter(({ get }) => get.awaited !== undefined))
    expect(
      answers(list, get.awaited),
      get.t,
      () => `Number ${get.awaited} was not waited for: ${replyOf(get)}`,
    );
  for (const get of run.get.filter(timedOut)) {
    const timeout = get.t + 3 * SEGMENT_MS;
    expect(
      get.end >= timeout,
      get.t,
      () => `Timed out after ${Math.round(get.end - get.t)} ms: ${replyOf(get)}`,
    );
    if (!history.covered(get.t, get.end) || !history.live(get.edge, get.t, get.end)) continue;
    const listed = playlists.some(
      ({ get: other, list }) =>
        other.edge === get.edge &&
        other.path === get.path &&
        other.end < timeout - 1000 &&
        answers(list, get.awaited),
    );
    expect(!listed, get.t, () => `Number ${get.awaited} had been listed: ${replyOf(get)}`);
  }
}

/**
 * An admitted viewer gets no error, but for a 503 on a segment after 15 s in which no shield could give it.
 * `reloadsBlock` judges a blocking reload's 503.
 * @type {Check}
 */
export function noErrors(history, expect) {
  for (const get of history.run.get.filter(({ what, status, to }) => what !== "master" && status && !to)) {
    if (timedOut(get)) continue;
    const cut =
      (history.made.get(checksumIn(get.path)) ?? history.inits.get(checksumIn(get.path)))?.t ?? Infinity;
    if (get.end - cut > history.setup.retention) continue;
    const failed = () => !history.covered(get.t, get.end) || !history.live(get.edge, get.t, get.end);
    const excused = () =>
      get.status === 503 && get.what === "segment" && get.end - get.t > 15_000 && failed();
    expect(get.status === 200 || excused(), get.t, () => replyOf(get));
  }
}

/**
 * A master gets a 302 and a media playlist a 307, to the same path and protocol on an edge, and the chain ends.
 * Nothing else is redirected, and a router serves nothing itself.
 * @type {Check}
 */
export function redirectsAreSound(history, expect) {
  const [edges, routers] = [history.names("edge"), history.names("router")];
  edges.push(...history.setup.nodes.filter(({ joins }) => joins).map(({ name }) => name));
  for (const get of history.run.get.filter(({ to, edge }) => to || routers.includes(edge))) {
    const { to, what, status, follows, path, hop = 0 } = get;
    const allowed = follows && status === { master: 302, playlist: 307, segment: NaN }[what];
    const sound = to
      ? allowed && edges.includes(to.edge) && to.path === path && hop < MOST_HOPS
      : status !== 200;
    expect(Boolean(sound), get.t, () => `${replyOf(get)}, hop ${hop} to ${to?.edge}${to?.path}`);
  }
}

/** An edge or router may go by a rule for this long after the next, as after a revocation. */
const RULES_SPREAD_MS = 2000;

/** A channel's rules that may have held at some moment of this time. @param {import("./types.js").Run} run @param {string} channel @param {number} t @param {number} end */
const rulesDuring = (run, channel, t, end) =>
  run.rule
    .filter((rule) => rule.channel === channel)
    .filter((rule, i, all) => rule.t <= end && !(all[i + 1]?.done && all[i + 1].end < t));

/** @param {import("./types.js").Events["attempt"]} attempt */
const admits = (attempt) => (/** @type {import("./types.js").Events["rule"]} */ rule) =>
  rule.version === attempt.key || (attempt.what !== "upload" && !rule.paid);

/** No node takes a withdrawn key, or a stranger on a paid channel, even if it lags, has just started or has just joined. @type {Check} */
export function oldKeysFail({ run }, expect) {
  for (const attempt of run.attempt.filter(({ status }) => status)) {
    const { t, end, node, channel, what, key, status } = attempt;
    const rules = rulesDuring(run, channel, what === "upload" ? t : t - RULES_SPREAD_MS, end);
    if (rules.some(admits(attempt))) continue;
    expect(
      status >= 300,
      t,
      () => `${node} took key ${key} for a ${what} of ${channel} under rule ${rules[0].version}`,
    );
  }
}

/** Nor does any refuse a good key for good. A session that began on a free channel ends when that becomes paid. @type {Check} */
export function goodKeysWork({ run }, expect) {
  for (const attempt of run.attempt.filter(({ status }) => status)) {
    const { t, end, node, channel, what, key, status, began } = attempt;
    const rules = rulesDuring(run, channel, t - RULES_SPREAD_MS, end);
    const wasFree =
      began && rulesDuring(run, channel, began.t - RULES_SPREAD_MS, began.end).some(({ paid }) => !paid);
    if (!rules.every(admits(attempt)) || (wasFree && rules.some(({ paid }) => paid))) continue;
    expect(
      status !== 401 && status !== 403,
      t,
      () => `${node} gave ${status} to key ${key} for a ${what} of ${channel}`,
    );
  }
}

/** Each step of an upgrade succeeds, and every node comes back on the new program. @type {Check} */
export function upgradeWorks({ run }, expect) {
  for (const { t, failed } of run.upgrade)
    expect(!failed.length, t, () => `These failed: ${failed.join(", ")}`);
}

/** @type {Check} */
export function neverBackwards({ playlists }, expect) {
  for (const replies of groupBy(playlists, ({ get }) => `${get.session} ${get.path}`).values()) {
    const seen = { first: -1, last: -1, ended: false };
    let answered = 0;
    for (const { get, list } of [...replies].sort((a, b) => a.get.t - b.get.t)) {
      for (; replies[answered].get.end < get.t; answered++) {
        const earlier = replies[answered].list;
        seen.first = Math.max(seen.first, earlier.first);
        seen.last = Math.max(seen.last, earlier.last);
        seen.ended ||= earlier.ended;
      }
      const holds = list.first >= seen.first && list.last >= seen.last;
      const same = !seen.ended || (list.ended && list.last === seen.last);
      const change = () => `${JSON.stringify(seen)}, then ${list.first}-${list.last}, ended ${list.ended}`;
      expect(holds && same, get.t, () => `${change()}: ${replyOf(get)}`);
    }
  }
}

/** Sessions of different sites may differ once one is lowered. @type {Check} */
export function entriesStay({ playlists, versions, lowered, oneSite }, expect) {
  const apart = lowered.length > 0 && !oneSite;
  /** @param {(typeof versions)[0]["list"]} list @returns {[number, string][]} */
  const factsOf = ({ target, entries }) => [
    [-1, `a target duration of ${target}`],
    ...entries.map((entry) => /** @type {[number, string]} */ ([entry.number, JSON.stringify(entry)])),
  ];
  const facts = new Map(versions.map(({ list }) => [list, factsOf(list)]));
  for (const scope of apart ? groupBy(playlists, ({ get }) => get.session).values() : [versions]) {
    for (const replies of groupBy(scope, ({ get }) => get.path.replace("-rewind", "")).values()) {
      const known = new Map();
      for (const [list, [{ get }]] of groupBy(replies, ({ list }) => list)) {
        for (const [number, text] of facts.get(list) ?? factsOf(list)) {
          if (!known.has(number)) known.set(number, text);
          expect(
            known.get(number) === text,
            get.t,
            () => `${known.get(number)} became ${text}: ${replyOf(get)}`,
          );
        }
      }
    }
  }
}

/** Playlists list what was uploaded, once and in order, with a discontinuity at each break. @type {Check} */
export function faithful(history, expect) {
  const { versions, made, firstSent, setup } = history;
  const places = new Map();
  const numbers = new Map();
  const starts = new Map();
  for (const { get, list } of versions) {
    const event = eventOf(get);
    list.entries.forEach((entry, i) => {
      /** @param {boolean} holds @param {string} text */
      const demand = (holds, text) => expect(holds, get.t, () => `${entry.uri} ${text}: ${replyOf(get)}`);
      if (entry.gap) return demand(entry.map !== "", "is a gap, although variants can stand in");
      const segment = made.get(entry.checksum);
      const sent = segment?.channel === get.channel && Number(firstSent.get(segment.sha)) < get.end;
      demand(sent && entry.duration === SEGMENT_MS, "is not what this channel's packager sent");
      if (!segment) return;
      demand(
        checksumIn(entry.map) === (segment.init ?? "").slice(0, 16),
        `has the init segment ${entry.map}`,
      );
      const sound = (/** @type {number} */ rendition) => Boolean(segment.init) && rendition === 0;
      demand(sound(segment.rendition) === sound(get.rendition), "is sound for pictures, or the reverse");
      const slot = `${get.channel} ${segment.slot}`;
      // A rendition that a restart left short, and that nothing can stand in for, lists its last segment again.
      if (segment.init && numbers.get(slot) === event + (entry.number - 1)) {
        const next = made.get(list.entries[i + 1]?.checksum);
        return demand(!next || next.take !== segment.take, "is repeated with no restart");
      }
      const [place, key] = [`slot ${segment.slot}, period ${entry.period}`, event + entry.number];
      if (!places.has(key)) places.set(key, place);
      demand(places.get(key) === place, `is ${place}, and another rendition has ${places.get(key)}`);
      if (!numbers.has(slot)) numbers.set(slot, key);
      demand(
        numbers.get(slot) === key,
        `is slot ${segment.slot}, which is also listed as ${numbers.get(slot)}`,
      );
      const before = made.get(list.entries[i - 1]?.checksum);
      if (!before) return;
      demand(before.slot < segment.slot, `is slot ${segment.slot}, after slot ${before.slot}`);
      const unbroken = before.take === segment.take && before.slot + 1 === segment.slot;
      const marked = entry.period > list.entries[i - 1].period;
      if (history.fellBehind(before, segment)) return;
      demand(marked !== unbroken, marked ? "has a discontinuity for nothing" : "follows an unmarked break");
    });
    const window = get.path.includes("-rewind") ? setup.retention : 30_000;
    // A rendition may join an event after its first number.
    const track = get.path.replace("-rewind", "");
    starts.set(track, Math.min(list.first, starts.get(track) ?? Infinity));
    const enough = list.first === starts.get(track) || list.entries.length * SEGMENT_MS >= window;
    expect(enough, get.t, () => `Less than ${window / 1000} s are listed: ${replyOf(get)}`);
  }
}

/** A run with no name gets no discontinuity for falling behind real time. `faithful` leaves these places to this check. @type {Check} */
export function lateRunsStayWhole(history, expect) {
  for (const { get, list } of history.versions) {
    list.entries.forEach((entry, i) => {
      const [before, segment] = [list.entries[i - 1], entry].map((one) => history.segment(one?.checksum));
      if (!before || !segment || !history.fellBehind(before, segment)) return;
      expect(
        entry.period === list.entries[i - 1].period,
        get.t,
        () => `${entry.uri} has a discontinuity for being late: ${replyOf(get)}`,
      );
    });
  }
}

/** From the next number on, a playlist lists nothing above the ceiling that it could avoid. @type {Check} */
export function ceilingHolds(history, expect) {
  const orders = history.run.ceiling;
  const masters = history.run.put.filter(({ what, status }) => what === "master" && status === 200);
  const slots = groupBy(history.owed.keys(), ({ channel, slot }) => `${channel} ${slot}`);
  for (const { get, list } of orders.length ? history.versions : []) {
    const segment = history.made.get(list.entries.at(-1)?.checksum ?? "");
    const order = orders.filter(({ t }) => t < get.end).at(-1);
    if (!segment || !order?.done || !order.bandwidth || segment.t < order.end + 50) continue;
    // In a new event it holds from the first master playlist on.
    const began = list.first === 0 ? Number(history.segment(list.entries[0].checksum)?.t) - 100 : NaN;
    const named = masters.some((put) => put.channel === get.channel && put.t > began && put.end < segment.t);
    if (list.first === 0 && !named) continue;
    const lowest = segment.init ? 1 : 0;
    const allowed = Math.max(
      lowest,
      BANDWIDTHS.filter((bandwidth) => bandwidth <= order.bandwidth).length - 1,
    );
    if (!slots.get(`${segment.channel} ${segment.slot}`)?.some(({ rendition }) => rendition === allowed))
      continue;
    expect(
      segment.rendition <= allowed,
      get.t,
      () => `Number ${list.last}, ${nameOf(segment)}, is above ${order.bandwidth}: ${replyOf(get)}`,
    );
  }
}

/**
 * An end marker needs one from the packager, after the last take that any rendition of the event lists. Variants
 * stand in for each other, so they all end at one number.
 * @type {Check}
 */
export function endsAreReal({ versions, made, run, lastTakes }, expect) {
  const ends = run.put.filter((put) => put.ends);
  const lastNumbers = new Map();
  /** @param {(typeof versions)[0]} version */
  const groupOf = ({ get, list }) =>
    `${eventOf(get)} ${get.rendition === 0 && Boolean(list.entries[0]?.map)}`;
  for (const version of versions) {
    lastNumbers.set(groupOf(version), Math.max(lastNumbers.get(groupOf(version)) ?? 0, version.list.last));
  }
  for (const version of versions.filter(({ list }) => list.ended)) {
    const { get, list } = version;
    const last = lastNumbers.get(groupOf(version));
    expect(
      list.last === last,
      get.t,
      () => `An end at ${list.last}, while a variant has ${last}: ${replyOf(get)}`,
    );
    const take = lastTakes.get(eventOf(get));
    const sent = ends.some(
      (put) =>
        put.channel === get.channel && put.t < get.end && made.get(put.shas[0]?.slice(0, 16))?.take === take,
    );
    expect(sent, get.t, () => `An end that the packager did not send: ${replyOf(get)}`);
  }
}

/** A refusal is a 503 with a `Retry-After` in the stated range. A 404 needs a channel whose first or next event is not yet listed. @type {Check} */
export function admission(history, expect) {
  const events = [...groupBy(history.versions, ({ get }) => eventOf(get)).values()];
  /** @param {import("./types.js").Get} get */
  const offAir = ({ channel, t, end }) => {
    const latest = events.findLast(([{ get }]) => get.channel === channel && get.end < t);
    if (!latest) return true;
    const last = Number(history.lastTakes.get(eventOf(latest[0].get)));
    const resumed = history.run.made.some(
      (made) => made.channel === channel && made.take > last && made.t < end,
    );
    return resumed && latest.some(({ list }) => list.ended);
  };
  for (const get of history.masters) {
    const told = get.status === 503 && Number(get.retryAfter) >= 2 && Number(get.retryAfter) <= 60;
    const early = get.status === 404 && offAir(get);
    expect(
      get.status === 200 || Boolean(get.to) || told || early,
      get.t,
      () => `${replyOf(get)}, Retry-After ${get.retryAfter}`,
    );
  }
}

/** After an `end` or `take-down` has succeeded, no edge serves the channel as live, and no origin publishes for it. @type {Check} */
export function ordersHold({ run }, expect) {
  for (const { t, order, defiant, taken } of run.bar.filter(({ done }) => done)) {
    expect(!defiant.length, t, () => `${defiant} went on serving after ${order}`);
    expect(!taken, t, () => `${taken} segments were published after ${order}`);
  }
}

/** A range, a compressed playlist and a delta say what the plain reply does. @type {Check} */
export function formsAgree({ run }, expect) {
  for (const { t, path, differs } of run.form)
    expect(!differs, t, () => `In another form of ${path}, ${differs}`);
}

/** A range of time lists what the live playlist did, from the segment that has its start to the one that reaches its end. @type {Check} */
export function rangesAreExact({ run }, expect) {
  const texts = new Map(run.text.map(({ id, text }) => [id, text]));
  const known = new Map();
  let liveEnd = 0;
  for (const { t, edge, from, to = Infinity, status, body } of run.range) {
    /** @param {boolean} holds @param {string} text */
    const demand = (holds, text) =>
      expect(holds, t, () => `At ${edge}, the range from ${from} to ${to} ${text}`);
    demand(status === 200, `got ${status}`);
    if (status !== 200) continue;
    const { first, entries, ended } = parseMedia(`${texts.get(body)}`);
    for (const entry of entries) {
      const text = JSON.stringify(entry);
      if (!known.has(entry.number)) known.set(entry.number, text);
      demand(known.get(entry.number) === text, `has ${text} for ${known.get(entry.number)}`);
    }
    const times = entries.map(({ date, duration }) => ({
      t: Date.parse(date),
      end: Date.parse(date) + duration,
    }));
    const [head, tail] = [times[0], times[times.length - 1]];
    if (from === undefined) {
      liveEnd = tail?.end ?? liveEnd;
      continue;
    }
    demand(head?.end > from && (head.t <= from || first === 0), `begins at ${head?.t}`);
    demand(tail?.end >= Math.min(to, liveEnd), `stops at ${tail?.end}, and live at ${liveEnd}`);
    demand(tail?.t < to && ended === tail.end >= to, `${ended ? "ends" : "has no end"} at ${tail?.end}`);
  }
}

/** An origin says that it is repaired only when its files are whole. @type {Check} */
export function repairIsReal({ run }, expect) {
  for (const { t, node, lacked } of run.repair) {
    expect(
      lacked <= 0,
      t,
      () => `${node} was ready with copies_missing 0, and had no good copy of ${lacked}`,
    );
  }
}

/** @type {Check} */
export function noCrashes({ run, setup }, expect) {
  for (const { name } of setup.nodes) {
    const exit = run.exit.find(({ node }) => node === name);
    expect(!exit, exit?.t ?? 0, () => `${name} exited by itself: ${exit?.how}`);
  }
}

const DELETING_MS = 80_000;

/** @param {number[]} values */
const median = (values) => values.sort((a, b) => a - b)[values.length >> 1];

/**
 * From when the window is full, a third of the time against the last third: each process's memory and
 * descriptors, and each origin's disk. A tenth more, and a little besides, counts as flat.
 * @type {Check}
 */
export function flat({ run, setup }, expect) {
  // A segment stays for twice the retention, and is deleted soon after.
  const full = run.made[0]?.t + 2 * setup.retention + 90_000;
  const samples = run.sample.filter(({ t }) => setup.soak && t > full);
  const byLife = groupBy(run.sample, ({ node, life }) => `${node} ${life}`);
  const lives = (/** @type {import("./types.js").Sample} */ one) =>
    byLife.get(`${one.node} ${one.life}`) ?? [];
  const slack = { memory: 2 << 20, descriptors: 16, disk: 1 << 20 };
  for (const what of /** @type {const} */ (["memory", "descriptors", "disk"])) {
    for (const series of groupBy(samples, ({ node, life }) =>
      what === "disk" ? node : `${node} ${life}`,
    ).values()) {
      // A restarted process has to fill its window again. An origin deletes no file in its first minute.
      const settled = series.filter(
        (one) => one.t - lives(one)[0].t > (what === "disk" ? DELETING_MS : 2 * setup.retention),
      );
      const values = settled.map((one) => one[what]);
      const third = Math.floor(values.length / 3);
      // Each fault and crowd leaves idle connections for two minutes, so a few minutes show no trend in them.
      if (third < 5 || (what === "descriptors" && settled[third].t - settled[0].t < 600_000)) continue;
      const [early, late] = [median(values.slice(0, third)), median(values.slice(-third))];
      const { t, node } = series[0];
      expect(
        late <= early * 1.1 + slack[what],
        t,
        () => `The ${what} of ${node} grew from ${early} to ${late}`,
      );
    }
  }
}
