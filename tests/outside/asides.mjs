// Channels with packagers of their own, which the other clients leave alone: idle, under orders, or played by time.
import { Client } from "./client.mjs";
import { Packager } from "./packager.mjs";
import { checksumIn, follow, parseMaster } from "./playlist.mjs";
import { now, sha256 } from "./record.mjs";
import { request } from "./request.mjs";
import { Stage } from "./stage.mjs";

/** @import { LocalCluster } from "./cluster.mjs" */
/** @import { Random } from "./random.mjs" */

const SHOWN_MS = 4000;
const REVOKED_MS = 2000;
/** Until the first fault, `originFetches` allows only as many fetches as there are recorded segments. */
export const AFTER_FIRST_FAULT_MS = 14_000;
const BY_TIME = "replayed";

/**
 * Runs a packager and `act` on a stage whose requests are not recorded, as the checks of other channels do not fit them.
 * @param {Stage} stage @param {Random} random @param {string} channel @param {(aside: Stage) => Promise<unknown>} act
 */
export async function withChannel(stage, random, channel, act) {
  const aside = new Stage({ add() {}, intern: () => "" }, stage.setup, stage.token, stage.left);
  const habits = {
    channel,
    dates: channel === BY_TIME,
    rough: false,
    fmp4: false,
    loops: false,
    named: true,
    phase: 0,
  };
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

/** Revokes one of two sessions, asks every edge for both 2 s later, and lifts it. Then the other. @param {Stage} stage @param {LocalCluster} cluster @param {Random} random */
export async function keepRevoking(stage, cluster, random) {
  await stage.rest(AFTER_FIRST_FAULT_MS);
  const channel = "revoked";
  return withChannel(stage, random, channel, async (aside) => {
    const client = new Client(aside, "probe", channel);
    /** @type {string[][]} The paths of each session's playlist and of a segment. */
    const sessions = [];
    while (sessions.length < 2 && (await aside.rest(1000))) {
      const variant = await joinAnywhere(aside, client);
      const entry = variant && (await client.playlist(random.pick(aside.all("edge")), variant))?.entries[0];
      if (variant && entry) sessions.push([variant.path, follow(variant.path, entry.uri)]);
    }
    client.close();
    while ((await aside.rest(random.between(REVOKED_MS, 6000))) && aside.left > SHOWN_MS) {
      const [victim] = sessions.reverse();
      const order = ["revoke", channel, "--session", `${/([0-9a-f]{16})\./.exec(victim[0])?.[1]}`];
      if (await cluster.order(...order)) {
        const t = now();
        if (!(await aside.rest(REVOKED_MS))) return;
        const asks = aside.all("edge").flatMap((edge) =>
          sessions.flat().map(async (path) => {
            // A request for one byte takes no place at the edge.
            const { status, end } = await request(`${edge.url}${path}?stay`, {
              headers: { range: "bytes=0-0" },
              patience: 1000,
            });
            stage.record.add("revocation", {
              t,
              end,
              edge: edge.name,
              revoked: victim.includes(path),
              status,
            });
          }),
        );
        await Promise.all(asks);
      }
      while (!(await cluster.order(...order, "--lift")) && (await aside.rest(200)));
    }
  });
}

/**
 * Starts a live session, a clip, a range that ends later and one with no end, all at one edge. It gives them all, or none.
 * @param {import("./types.js").Node} edge @param {Random} random @param {number} longest
 */
async function joinRanges(edge, random, longest) {
  const master = `/live/${BY_TIME}/master.m3u8`;
  const from = Math.round(now()) - random.between(9000, 11_000);
  /** @type {{ from?: number, to?: number }[]} */
  const ranges = [
    {},
    { from, to: from + 3000 },
    { from, to: from + random.between(15_000, longest) },
    { from },
  ];
  const sessions = [];
  for (const range of ranges) {
    const start = range.from ? `&start=${new Date(range.from).toISOString()}` : "";
    const end = range.to ? `&end=${new Date(range.to).toISOString()}` : "";
    const { status, body } = await request(`${edge.url}${master}?stay${start}${end}`, { patience: 1000 });
    if (status !== 200) return [];
    sessions.push({ range, path: follow(master, parseMaster(`${body}`)[0].uri) });
  }
  return sessions;
}

/** Reloads ranges of time beside the live playlist, on any edge, until they may begin to expire. @param {Stage} stage @param {Random} random */
export async function keepPlayingByTime(stage, random) {
  await stage.rest(AFTER_FIRST_FAULT_MS);
  return withChannel(stage, random, BY_TIME, async (aside) => {
    const until = now() + stage.setup.retention;
    const edges = aside.all("edge");
    /** @type {Awaited<ReturnType<typeof joinRanges>>} */
    let sessions = [];
    await aside.rest(14_000);
    while ((await aside.rest(1000)) && now() < until) {
      if (!sessions.length)
        sessions = await joinRanges(random.pick(edges), random, Math.max(15_000, aside.left));
      for (const { range, path } of sessions) {
        const edge = random.pick(edges);
        const { t, status, body } = await request(`${edge.url}${path}?stay`, { patience: 1000 });
        if (status)
          stage.record.add("range", {
            t,
            edge: edge.name,
            ...range,
            status,
            body: stage.record.intern(sha256(body), body),
          });
      }
    }
  });
}
