// The audience: plain viewers, hoppers, rewinders, and crowds that the edges have no room for. All give up at a refusal.
import { Client } from "./client.mjs";
import { follow } from "./playlist.mjs";
import { now } from "./record.mjs";
import { keepBeingRude } from "./rude.mjs";
import { SEGMENT_MS } from "./stage.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { Random } from "./random.mjs" */

const BUFFER_MS = 6000;
const ARRIVAL_MS = 15_000;
const CROWD_MS = 14_000;
const BETWEEN_CROWDS_MS = 300_000;

const [GREEDY, STOPPERS] = [2, 6];

/** A first request goes to the routers' name or to an edge, and on to the next address if nothing answers. @param {Stage} stage @param {Random} random */
function entrances(stage, random) {
  const nodes = stage.all(stage.all("router").length && random.chance(50) ? "router" : "edge");
  const first = random.between(0, nodes.length - 1);
  return [...nodes.slice(first), ...nodes.slice(0, first)];
}

/** @param {Stage} stage @param {Random} random @param {"viewer" | "hopper" | "newcomer"} who @param {string} channel */
function player(stage, random, who, channel) {
  return Object.assign(new Client(stage, who, channel, random.pick(stage.protocols)), { stays: false });
}

/** @param {Client} client @param {import("./types.js").Node[]} addresses */
async function enter(client, addresses) {
  for (const node of addresses) {
    const joined = await client.join(node);
    if (joined.status) return joined;
  }
}

/**
 * One session of the reference player. It starts three segments behind live, buffers 6 s, and moves to the
 * next edge when a request fails. Segments come from where the playlist came from. After a redirect, some players
 * reload there and some ask the old URL again. A hopper reloads on another edge every 250 ms.
 * @param {Stage} stage @param {Random} random @param {Client} client @param {number} until
 * @param {import("./types.js").Node[]} addresses
 */
export async function play(stage, random, client, until, addresses) {
  const joined = await enter(client, addresses);
  if (!joined?.variants.length) return;
  const edges = stage.all("edge", { withJoined: true });
  let at = edges.indexOf(joined.edge);
  let reloadAt = at;
  let variant = random.pick(joined.variants);
  const remembers = random.chance(50);
  const playing = () => stage.open && now() < until && stage.left > 0;
  /** @type {Awaited<ReturnType<Client["playlist"]>>} */
  let list;
  let onNews = () => {};
  /** @param {number} failed */
  const move = (failed) => {
    if (at === failed) at = (at + 1) % edges.length;
    if (reloadAt === failed) reloadAt = at;
    return stage.rest(50);
  };
  /** @param {number} t @param {string} why */
  const stall = (t, why) =>
    stage.record.add("stall", { t, end: now(), channel: client.channel, session: client.session, why });

  async function reload() {
    while (playing() && !list?.ended) {
      const [began, asked, before] = [now(), reloadAt, list?.last];
      const got = await client.playlist(edges[asked], variant);
      list = got ?? list;
      if (got && reloadAt === asked) at = edges.indexOf(got.edge);
      if (got && remembers) [reloadAt, variant] = [at, { ...variant, path: got.path }];
      onNews();
      await (got ? stage.rest(began + (got.last === before ? 1000 : 2000) - now()) : move(asked));
    }
  }

  async function hop() {
    const hops = [];
    for (let i = at; playing(); i++) {
      const reloaded = client.playlist(edges[i % edges.length], variant);
      hops.push(
        reloaded
          .then((got) => (list = got && got.last >= (list?.last ?? 0) ? got : list))
          .then(() => onNews()),
      );
      await stage.rest(250);
    }
    await Promise.all(hops);
  }

  async function download() {
    let next = -1;
    let dryAt = Infinity;
    while (playing()) {
      if (list && next < 0 && list.entries.length >= 3) next = list.last - 2;
      if (list?.ended && (next < 0 || next > list.last)) return void (until = 0);
      if (list && next >= 0 && next < list.first) return stall(dryAt, `segment ${next} left the playlist`);
      const entry = list?.entries[next - list.first];
      const path = entry && list ? follow(list.path, entry.uri) : "";
      const roomIn = dryAt < Infinity ? dryAt - (BUFFER_MS - SEGMENT_MS) - now() : 0;
      const asked = at;
      if (!entry) await new Promise((resolve) => (onNews = () => resolve(undefined)));
      else if (roomIn > 0) await stage.rest(roomIn);
      else if (!(await client.segment(edges[asked], path))) await move(asked);
      else {
        if (now() > dryAt) stall(dryAt, `segment ${next} came late`);
        dryAt = (dryAt < Infinity ? Math.max(dryAt, now()) : now()) + entry.duration;
        next++;
      }
    }
    if (now() > dryAt) stall(dryAt, `segment ${next} never came`);
  }

  const reloading = client.who === "hopper" ? hop() : reload();
  await Promise.all([reloading.then(() => onNews()), download()]);
}

/**
 * Watches one session after another.
 * @param {Stage} stage @param {Random} random @param {"viewer" | "hopper"} who @param {string[]} channels
 */
async function keepWatching(stage, random, who, channels) {
  while ((await stage.rest(random.between(1000, 4000))) && stage.left > 0) {
    const client = player(stage, random, who, random.pick(channels));
    await play(stage, random, client, now() + random.between(20_000, 60_000), entrances(stage, random));
    client.close();
  }
}

/**
 * Waits for each new number on one edge, and at once asks all edges: the sharpest test of going backwards.
 * @param {Stage} stage @param {Random} random @param {string[]} channels
 */
export async function keepBlocking(stage, random, channels) {
  const edges = stage.all("edge");
  while (await stage.rest(1000)) {
    const client = new Client(stage, "blocker", random.pick(channels), random.pick(stage.protocols));
    client.patience = 8000;
    const { variants } = await client.join(random.pick(edges), random.pick(["master", "master", "rewind"]));
    const variant = random.pick(variants);
    const looks = [];
    let list = variant && (await client.playlist(random.pick(edges), variant));
    for (let i = 0; i < 8 && list && !list.ended && stage.open; i++) {
      list = await client.playlist(random.pick(edges), variant, list.last + 1);
      looks.push(...edges.map((edge) => client.playlist(edge, variant)));
    }
    await Promise.all(looks);
    client.close();
  }
}

/** Fetches segments of any age, listed or not, from any edge. @param {Stage} stage @param {Random} random */
export async function keepRewinding(stage, random) {
  const client = new Client(stage, "rewinder", "");
  client.patience = 5000;
  while (await stage.rest(250)) {
    const kept = [...stage.listed.values()].filter(({ t }) => now() - t < stage.setup.retention);
    if (!kept.length) continue;
    const { channel, path } = random.pick(random.chance(25) ? kept.slice(0, 50) : kept);
    client.channel = channel;
    await client.segment(random.pick(stage.all("edge")), path);
  }
  client.close();
}

/**
 * @typedef {object} Share One process's part of the audience: every `parts`-th viewer.
 * @property {number} viewers In all processes.
 * @property {number} [crowd] How many come at once. By default, all that the edges have room for.
 * @property {string[]} channels Crowds come to the first.
 * @property {number} part
 * @property {number} parts
 */

/** @param {number} count @param {Share} share */
const indices = (count, { part, parts }) =>
  Array.from({ length: count }, (_, i) => i).filter((i) => i % parts === part);

/** One in four of the first 64 viewers hops, and one in 19 of the rest. @param {Stage} stage @param {Random} random @param {Share} share */
export async function playShare(stage, random, share) {
  const viewers = indices(share.viewers, share).map(async (i) => {
    await stage.rest(i < 64 ? 0 : (i * ARRIVAL_MS) / share.viewers);
    await keepWatching(stage, random.fork(i), i % (i < 64 ? 4 : 19) ? "viewer" : "hopper", share.channels);
  });
  const rude = indices(GREEDY + STOPPERS, share).map((i) =>
    keepBeingRude(stage, random.fork(`rude ${i}`), i < GREEDY ? "greedy" : "stopper", share.channels[0]),
  );
  await Promise.all([...viewers, ...rude, sendCrowds(stage, random.fork("crowds"), share)]);
}

/** Each crowd comes to one address. @param {Stage} stage @param {Random} random @param {Share} share */
async function sendCrowds(stage, random, share) {
  const size = share.crowd ?? Math.max(0, stage.all("edge").length * stage.setup.maxViewers - share.viewers);
  let pause = Math.min(stage.duration - CROWD_MS, BETWEEN_CROWDS_MS) * (random.between(70, 95) / 100);
  for (; size && pause < stage.left && (await stage.rest(pause)); pause = BETWEEN_CROWDS_MS) {
    const [t, addresses] = [now(), entrances(stage, random)];
    const crowd = indices(size, share).map(async (i) => {
      await stage.rest((i * 4000) / size);
      const own = random.fork(i);
      const client = player(stage, own, "newcomer", share.channels[0]);
      await play(stage, own, client, t + CROWD_MS, addresses);
      client.close();
    });
    await Promise.all(crowd);
    stage.record.add("crowd", { t, end: now() });
  }
}
