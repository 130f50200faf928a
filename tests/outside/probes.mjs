// Probes follow every rendition on every edge, all in one session, and fetch each segment as it is listed.
import { Client } from "./client.mjs";
import { filesOf, follow, withoutToken } from "./playlist.mjs";
import { now } from "./record.mjs";
import { BANDWIDTHS } from "./stage.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { Variant } from "./client.mjs" */

export const PROBE_MS = 250;
const AFTER_END_MS = 15_000;

/**
 * @param {Stage} stage @param {Client} client @param {import("./types.js").Node} edge @param {Variant} variant
 * @param {{ ended: number }} event When any probe first saw the end marker.
 */
async function probeEdge(stage, client, edge, variant, event) {
  const going = () => stage.open && now() < event.ended + AFTER_END_MS;
  let next = 0;
  /** @param {string} path */
  const fetch = async (path) => {
    const name = withoutToken(path);
    if (!stage.listed.has(name)) stage.listed.set(name, { t: now(), channel: client.channel, path });
    while (going() && !(await client.segment(edge, path))) await stage.rest(PROBE_MS);
  };
  while (going()) {
    const began = now();
    const list = await client.playlist(edge, variant);
    const news = list?.entries.filter((entry) => entry.number >= next) ?? [];
    for (const uri of new Set(news.flatMap(filesOf))) fetch(follow(variant.path, uri));
    next = Math.max(next, (list?.last ?? -1) + 1);
    if (list?.ended) event.ended = Math.min(event.ended, now());
    await stage.rest(began + PROBE_MS - now());
  }
}

/** Follows each of a channel's events. @param {Stage} stage @param {string} channel */
export async function probeChannel(stage, channel) {
  const edges = stage.all("edge");
  const known = new Set();
  const watches = [];
  for (let attempt = 0; await stage.rest(PROBE_MS); attempt++) {
    const client = new Client(stage, "probe", channel);
    client.patience = 1000;
    const { variants } = await client.join(edges[attempt % edges.length]);
    if (variants.length < BANDWIDTHS.length || known.has(withoutToken(variants[0].path))) {
      client.close();
      await stage.rest(variants.length ? 750 : 0);
      continue;
    }
    known.add(withoutToken(variants[0].path));
    const event = { ended: Infinity };
    const probes = variants.map(async (variant) => {
      const followed = { t: Infinity, channel, ...variant };
      stage.followed.push(followed);
      const t = now();
      await Promise.all(edges.map((edge) => probeEdge(stage, client, edge, variant, event)));
      followed.t = now();
      stage.record.add("watch", { t, end: now(), path: withoutToken(variant.path) });
    });
    watches.push(Promise.all(probes).then(() => client.close()));
    while (event.ended === Infinity && (await stage.rest(PROBE_MS)));
  }
  await Promise.all(watches);
}
