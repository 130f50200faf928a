// Figures beside the verdict: the load, and the guards. They count only requests within the promises, on sound edges.
import { groupBy } from "./history.mjs";
import { checksumIn } from "./playlist.mjs";

/** @import { History } from "./history.mjs" */
/** @import { Get } from "./types.js" */

/** @param {string} name @param {number[]} values @param {number} percent @param {number} limit */
function guard(name, values, percent, limit) {
  const value = Float64Array.from(values).sort()[Math.ceil((values.length * percent) / 100) - 1];
  const missed = value >= limit ? `, which misses ${limit} ms` : "";
  return `${name} p${percent}: ${Math.round(value)} ms of ${values.length}${missed}.`;
}

/** @param {History} history */
export function figures(history) {
  const { run, published } = history;
  /** @param {Get[]} gets @param {number} t @param {number} end */
  const counts = (gets, t, end) =>
    history.covered(t, end) && gets.every(({ edge }) => history.sound(edge, t, end));
  const played = run.get.filter(({ who }) => /viewer|newcomer|hopper/.test(who));
  const fetches = played.filter(({ what }) => what === "segment");
  const most = [...groupBy(fetches, ({ t }) => Math.floor(t / 2000)).values()].reduce(
    (most, gets) => Math.max(most, new Set(gets.map(({ session }) => session)).size),
    0,
  );
  /** @param {Get[]} tries */
  const timeOf = (tries) => {
    const [{ t }, { end }] = [tries[0], tries[tries.length - 1]];
    return counts(tries, t, end) ? [end - t] : [];
  };
  const sessions = [...groupBy(played, ({ session }) => session).values()];
  const waits = sessions.flatMap((gets) =>
    [
      ...groupBy(
        gets.filter(({ what }) => what === "segment"),
        ({ path }) => path,
      ).values(),
    ].flatMap(timeOf),
  );
  // A player waits for three segments, which a new event does not have.
  const texts = new Map(history.versions.map(({ get, list }) => [get.body, list]));
  const starts = sessions.flatMap((gets) => {
    const first = gets.findIndex(({ what, status }) => what === "segment" && status === 200);
    const tries = gets.slice(0, first + 1);
    const young = tries.some(({ body }) => Number(texts.get(body)?.entries.length) < 3);
    return first < 0 || young ? [] : timeOf(tries);
  });
  const probed = run.get.filter((get) => get.who === "probe" && get.what === "segment" && get.status === 200);
  const delays = [...groupBy(probed, ({ edge, body }) => edge + body).values()].flatMap(([get]) => {
    const segment = history.segment(checksumIn(get.path));
    const t = Number(segment && published.get(segment));
    const watched = run.watch.some(
      (watch) => watch.t < t && get.path.startsWith(watch.path.replace(".m3u8", "-")),
    );
    return watched && counts([get], t, get.end) ? [get.end - t] : [];
  });
  return [
    `Most viewers at once: ${most}.`,
    guard("Start-up, to the first whole segment,", starts, 99, 2000),
    guard("Segment wait, from the first request,", waits, 99.9, 500),
    guard("Publish to fetched, with up to 250 ms between probes,", delays, 99, 1000),
  ];
}
