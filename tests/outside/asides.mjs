// Two channels with packagers of their own, which the other clients leave alone: one is idle, and one is under orders.
import { Client } from "./client.mjs";
import { Packager } from "./packager.mjs";
import { checksumIn, follow } from "./playlist.mjs";
import { now } from "./record.mjs";
import { Stage } from "./stage.mjs";

/** @import { LocalCluster } from "./cluster.mjs" */
/** @import { Random } from "./random.mjs" */

const SHOWN_MS = 4000;

/**
 * Runs a packager and `act` on a stage whose requests are not recorded, as the checks of other channels do not fit them.
 * @param {Stage} stage @param {Random} random @param {string} channel @param {(aside: Stage) => Promise<unknown>} act
 */
async function withChannel(stage, random, channel, act) {
  const aside = new Stage({ add() {}, intern: () => "" }, stage.setup, stage.token, stage.left);
  const habits = { channel, dates: false, rough: false, fmp4: false, loops: false, named: true, phase: 0 };
  const packager = new Packager(aside, random.fork("packager"), { ...habits, sendsTo: "all" });
  await Promise.all([
    packager.run(),
    act(aside),
    stage.rest(stage.left + SHOWN_MS).then(() => aside.close()),
  ]);
}

/** A session from the first edge that gives one. @param {Stage} aside @param {Client} client */
async function joinAnywhere(aside, client) {
  for (const edge of aside.all("edge")) {
    const [variant] = (await client.join(edge)).variants;
    if (variant) return variant;
  }
}

/** Looks for some segments, each on one edge, which has had no request for that channel meanwhile. @param {Stage} stage @param {Random} random */
export function keepLookingCold(stage, random) {
  return withChannel(stage, random, "idle", async (aside) => {
    const client = new Client(aside, "probe", "idle");
    let variant;
    while (!variant && (await aside.rest(2000))) variant = await joinAnywhere(aside, client);
    while (variant && (await aside.rest(random.between(500, 4000))) && aside.left > 0) {
      const edge = random.pick(aside.all("edge"));
      const [sha, t] = await new Promise((resolve) => {
        aside.onPublished = (sha, rendition) => rendition === 0 && resolve([sha, now()]);
        aside.rest(SHOWN_MS).then(() => resolve([]));
      });
      let came = false;
      await aside.rest(random.pick([0, 1500, 2800]));
      while (sha && !came && aside.open && now() < t + 3 * SHOWN_MS) {
        const list = await client.playlist(edge, variant);
        const entry = list?.entries.find(({ uri }) => sha.startsWith(checksumIn(uri) || "-"));
        came = Boolean(entry && (await client.segment(edge, follow(variant.path, entry.uri))));
        if (!came) await aside.rest(100);
      }
      if (sha && aside.open) stage.record.add("coldLook", { t, end: now(), edge: edge.name, came });
    }
    client.close();
  });
}

/** Ends a channel or takes it down, asks every edge 4 s later, and allows it again. @param {Stage} stage @param {LocalCluster} cluster @param {Random} random */
export function keepBarring(stage, cluster, random) {
  const channel = "ruled";
  return withChannel(stage, random, channel, async (aside) => {
    /** Segments, in the order of their first uploads. */
    const sent = new Set();
    aside.moments.on("upload", (sha) => sent.add(sha));
    while ((await aside.rest(random.between(7000, 12_000))) && aside.left > 2 * SHOWN_MS) {
      const client = new Client(aside, "probe", channel);
      const variant = await joinAnywhere(aside, client);
      if (variant) {
        const [t, order] = [now(), random.pick(["end", "take-down"])];
        const done = await cluster.order(order, channel);
        const sentBefore = sent.size;
        await aside.rest(SHOWN_MS);
        const edges = aside.all("edge");
        const lists = await Promise.all(edges.map((edge) => client.playlist(edge, variant)));
        const defiant = edges.filter((_, i) => lists[i] && !(order === "end" && lists[i].ended));
        const taken = [...sent].slice(sentBefore).filter((sha) => aside.published.has(sha)).length;
        stage.record.add("bar", {
          t,
          end: now(),
          order,
          done,
          defiant: defiant.map(({ name }) => name),
          taken,
        });
        while (!(await cluster.order("allow", channel)) && (await aside.rest(200)));
      }
      client.close();
    }
  });
}
