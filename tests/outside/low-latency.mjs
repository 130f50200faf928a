// A low-latency channel, and one session that follows each of its renditions on every edge.
import { keepSendingChunks } from "./chunked-packager.mjs";
import { Client } from "./client.mjs";
import { filesOf, follow, withoutToken } from "./playlist.mjs";
import { now } from "./record.mjs";
import { SEGMENT_MS, Stage } from "./stage.mjs";

/** @import { Random } from "./random.mjs" */

export const LOW_LATENCY = "prompt";
/** Above the sessions of every process of the audience. */
const FIRST_SESSION = 2 ** 40;

/**
 * Blocks for each next part and fetches its hint. It then asks another edge for the playlist at once, and later for the part.
 * @param {Client} client @param {Random} random @param {import("./types.js").Node} edge @param {import("./client.mjs").Variant} variant
 */
async function followParts(client, random, edge, variant) {
  const { stage } = client;
  const edges = stage.all("edge");
  const [hinted, listed] = [new Set(), new Set()];
  /** @type {Promise<unknown>[]} */
  const asks = [];
  /** @param {string} uri */
  const fetch = (uri, from = edge) => client.segment(from, follow(variant.path, uri));
  /** @type {Awaited<ReturnType<Client["playlist"]>>} */
  let list;
  while (await stage.rest(list && !list.ended ? 0 : 250)) {
    list = await client.playlist(edge, variant, list && list.last + 1, list?.openParts);
    if (!list) continue;
    asks.push(client.playlist(random.pick(edges), variant));
    if (list.hint && !hinted.has(list.hint)) asks.push(fetch(list.hint));
    hinted.add(list.hint);
    const files = list.entries.flatMap(filesOf).filter((uri) => !listed.has(uri));
    for (const path of files.map((uri) => follow(variant.path, uri))) {
      const name = withoutToken(path);
      if (!stage.listed.has(name)) stage.listed.set(name, { t: now(), channel: LOW_LATENCY, path });
    }
    for (const uri of [...list.parts.map((part) => part.uri), ...files]) {
      if (listed.has(uri)) continue;
      listed.add(uri);
      asks.push(fetch(uri));
      const [age, other] = [random.between(0, 8 * SEGMENT_MS), random.pick(edges)];
      if (random.chance(15)) asks.push(stage.rest(age).then((open) => open && fetch(uri, other)));
    }
  }
  await Promise.all(asks);
}

/**
 * Plays on a stage of its own, which it gives for the sweep. That records requests as `partGet`, since the checks of other channels do not fit them.
 * @param {Stage} stage @param {Random} random
 */
export async function keepPlayingParts(stage, random) {
  /** @type {Stage["record"]} */
  const record = {
    add: (kind, get) =>
      kind === "get" && stage.record.add("partGet", /** @type {import("./types.js").Get} */ (get)),
    intern: (sha, text) => stage.record.intern(sha, text),
  };
  const aside = new Stage(record, stage.setup, stage.token, stage.left);
  aside.sessions = FIRST_SESSION;
  const client = new Client(aside, "probe", LOW_LATENCY, random.pick(stage.protocols));
  client.patience = 8000;
  const sending = keepSendingChunks(stage, random.fork("packager"), LOW_LATENCY);
  const edges = stage.all("edge");
  /** @type {import("./client.mjs").Variant[]} */
  let variants = [];
  // Until the first part is published, a session gets ordinary playlists.
  await stage.rest(2 * SEGMENT_MS);
  while (!variants.length && (await stage.rest(500)) && stage.left > 0) {
    const joined = await client.join(random.pick(edges), "low-latency");
    const list = joined.variants[0] && (await client.playlist(joined.edge, joined.variants[0]));
    if (list?.parts.length) variants = joined.variants;
  }
  const followers = edges.flatMap((edge) =>
    variants.map((variant) => followParts(client, random.fork(edge.name + variant.rendition), edge, variant)),
  );
  await sending;
  while (await stage.rest(1000));
  aside.close();
  client.close();
  await Promise.all(followers);
  return aside;
}
