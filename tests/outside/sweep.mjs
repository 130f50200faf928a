// The last look: every segment that should still be there is fetched once more.
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "./client.mjs";
import { TOKEN, filesOf, follow, withoutToken } from "./playlist.mjs";
import { now } from "./record.mjs";

const AT_ONCE = 8;
const GIVE_UP_MS = 20_000;

/**
 * @param {import("./stage.mjs").Stage} stage
 * @param {{ afterColdStart?: boolean }} [when] That ends all sessions, so the same URLs are asked for with a new token.
 */
export async function sweep(stage, { afterColdStart = false } = {}) {
  const t = now();
  const edges = stage.all("edge");
  let turn = 0;
  let lastSuccess = t;
  /**
   * @template T
   * @param {string} channel
   * @param {(client: Client, edge: import("./types.js").Node) => Promise<T>} attempt
   */
  async function insist(channel, attempt) {
    const client = new Client(stage, "sweep", channel);
    client.patience = 5000;
    const began = now();
    let got;
    while (!(got = await attempt(client, edges[turn++ % edges.length]))) {
      if (now() - Math.min(began, lastSuccess) > GIVE_UP_MS) break;
      await sleep(250);
    }
    if (got) lastSuccess = now();
    client.close();
    return got;
  }

  const wanted = new Map([...stage.listed].filter(([, seen]) => t - seen.t < stage.setup.retention));
  const tokens = new Map();
  const channels = new Set([...wanted.values(), ...stage.followed].map(({ channel }) => channel));
  for (const channel of afterColdStart ? channels : []) {
    const variant = await insist(channel, async (client, edge) => (await client.join(edge)).variants[0]);
    tokens.set(channel, variant?.path.match(TOKEN)?.[0]);
  }
  /** @param {string} channel @param {string} path */
  const renewed = (channel, path) => path.replace(TOKEN, (old) => tokens.get(channel) ?? old);
  for (const { channel, rendition, path } of stage.followed.filter(
    (one) => t - one.t < stage.setup.retention / 2,
  )) {
    const rewind = { rendition, path: renewed(channel, path).replace(/\.m3u8$/, "-rewind.m3u8") };
    const list = await insist(channel, (client, edge) => client.playlist(edge, rewind));
    for (const uri of list?.entries.flatMap(filesOf) ?? []) {
      const segment = follow(path, uri);
      wanted.set(withoutToken(segment), { t, channel, path: segment });
    }
  }
  const queue = wanted.values();
  const work = async () => {
    for (const { channel, path } of queue)
      await insist(channel, (client, edge) => client.segment(edge, renewed(channel, path)));
  };
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  stage.record.add("sweep", { t, end: now() });
}
