// Asks for a range, a compressed playlist or a delta, and compares that with the reply to a plain request.
import { gunzipSync } from "node:zlib";
import { Client } from "./client.mjs";
import { parseMedia } from "./playlist.mjs";
import { now } from "./record.mjs";
import { request } from "./request.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { Random } from "./random.mjs" */
/** @typedef {(path: string, headers?: Record<string, string>) => ReturnType<typeof request>} Ask */

/** `_HLS_skip` keeps six target durations. */
const KEPT_ENTRIES = 6;

/** Each of these gives what differs, "" if nothing does, and `undefined` if there was nothing to compare. @param {Ask} ask @param {string} path @param {Random} random */
async function compareRange(ask, path, random) {
  const whole = await ask(path);
  if (whole.status !== 200) return;
  const from = random.between(0, whole.body.length - 1);
  const to = random.between(from, whole.body.length - 1);
  const part = await ask(path, { range: `bytes=${from}-${to}` });
  if (part.status < 200 || part.status > 299) return;
  const right = part.status === 206 && part.body.equals(whole.body.subarray(from, to + 1));
  return right ? "" : `${part.status} with other bytes than ${from} to ${to}`;
}

/** @param {Ask} ask @param {string} path @param {Random} random */
async function comparePlaylist(ask, path, random) {
  const [skips, zips] = random.pick([
    [true, false],
    [false, true],
    [true, true],
  ]);
  const plain = await ask(`${path}?stay`);
  const other = await ask(
    `${path}?stay${skips ? "&_HLS_skip=YES" : ""}`,
    zips ? { "accept-encoding": "gzip" } : {},
  );
  if (plain.status !== 200 || other.status !== 200) return;
  const text = `${other.headers["content-encoding"] === "gzip" ? gunzipSync(other.body) : other.body}`;
  const [before, list] = [parseMedia(`${plain.body}`), parseMedia(text)];
  if (list.first < before.first || list.last < before.last)
    return `it went back to ${list.first}-${list.last}`;
  if (list.entries.length < Math.min(KEPT_ENTRIES, list.last + 1 - list.first)) return "it skips too much";
  // Tags that stand before the first entry of a delta may have been skipped, so its period and init segment are unknown.
  const changed = list.entries.find(({ number, uri, duration, gap }) => {
    const known = before.entries[number - before.first];
    return known && (known.uri !== uri || known.duration !== duration || known.gap !== gap);
  });
  return changed ? `number ${changed.number} is ${changed.uri}` : "";
}

/** @param {Stage} stage @param {Random} random */
export async function keepComparingForms(stage, random) {
  const edges = stage.all("edge");
  const rewinder = new Client(stage, "rewinder", "");
  rewinder.patience = 5000;
  while ((await stage.rest(200)) && stage.left > 0) {
    const [t, ranged, edge] = [now(), random.chance(50), random.pick(edges)];
    const known = ranged
      ? [...stage.listed.values()].filter((one) => t - one.t < stage.setup.retention)
      : stage.followed.filter((one) => one.t > t);
    if (!known.length) continue;
    const { channel, path } = random.pick(known);
    rewinder.channel = channel;
    // A segment takes a place at its edge, which the judge must know of.
    if (ranged && !(await rewinder.segment(edge, path))) continue;
    /** @type {Ask} */
    const ask = (target, headers) =>
      request((ranged ? edge : random.pick(edges)).url + target, { patience: 1000, headers });
    const differs = await (ranged ? compareRange : comparePlaylist)(ask, path, random);
    if (differs !== undefined) stage.record.add("form", { t, path, differs });
  }
  rewinder.close();
}
