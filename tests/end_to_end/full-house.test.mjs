// A full fleet's last places: a reserve, tiers and the queue, as the client library and the watch page meet them.
import assert from "node:assert/strict";
import { Agent } from "node:http";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "../../player/src/tidewave.js";
import { openBrowser } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, editAndReload, listed, urlsIn } from "./support/edge.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

/** @param {Cluster} cluster */
const statusOf = async (cluster) => JSON.parse(await cluster.command("status", "--json"));

/**
 * Keeps a session's place, until the function that it gives is called.
 * @param {import("node:test").TestContext} t
 * @param {string} playlist
 */
async function occupy(t, playlist) {
  const fetchNewest = async () => (await ask((await listed(playlist)).at(-1) ?? "")).status;
  assert.equal(await fetchNewest(), 200);
  const timer = setInterval(() => fetchNewest().catch(() => {}), 1000);
  const leave = () => clearInterval(timer);
  t.after(leave);
  return leave;
}

/** @param {Cluster} cluster @param {number} places Of its one edge. */
const setPlaces = (cluster, places) =>
  editAndReload(cluster, "cluster.toml", (text) =>
    text.replace(/^max_viewers = \d+/m, `max_viewers = ${Math.ceil(places / 0.85)}`),
  );

describe("a full house", { concurrency: true }, () => {
  test("a router lets the library's viewers in by tier and arrival, beside a reserve", async (t) => {
    const toml = '[channels.match]\nrequire_entry = true\nreserve = "50%"\n[channels.free]\n';
    const init = ["--routers", "1", "--edge-max-viewers", "3"];
    const cluster = await Cluster.start(t, { shields: 1, init, toml });
    const [router] = cluster.routers;
    await Promise.all([RandomChannel.start(cluster), RandomChannel.start(cluster, "free")]);
    /** @param {string} name @param {string} tier */
    const paid = async (name, tier) =>
      (
        await cluster.command("entry", "match", "--subject", name, "--tier", tier, "--edge-url", router.url)
      ).trim();

    await occupy(t, (await listed(cluster.masterUrl("free")))[0]);
    await until("the router to refuse the free channel", async () => {
      return (await ask(cluster.masterUrl("free", router))).status === 503;
    });
    assert.match(await cluster.command("status"), /50% of the places are reserved for match, and 1 of them/);
    const first = await fetch(await paid("first", "0"));
    assert.equal(first.status, 200);
    await occupy(t, urlsIn(await first.text(), first.url)[0]);
    await until(
      "the router to be full",
      async () => (await router.metric("tidewave_router_free_places")) === 0,
    );

    /** @type {string[]} */
    const admitted = [];
    const control = new AbortController();
    t.after(() => control.abort());
    for (const [name, tier] of [
      ["a", "0"],
      ["b", "0"],
      ["gold", "1"],
      ["c", "0"],
    ]) {
      const client = new Client();
      client.load(await paid(name, tier), { signal: control.signal }).then(
        async (reply) => {
          await occupy(t, urlsIn(Buffer.from(reply.body).toString(), reply.url)[0]);
          admitted.push(name);
        },
        (error) => admitted.push(`${name}: ${error}`),
      );
      await until(`${name} to be refused`, () => client.counts.refusals > 0);
    }
    assert.match(await cluster.command("status"), /Newcomers in the queue: 4, 1 of tier 1\./);
    for (let places = 3; places <= 6; places++) {
      await setPlaces(cluster, places);
      await until("one more to get in", () => admitted.length >= places - 2);
      await sleep(500);
    }
    assert.deepEqual(admitted, ["gold", "a", "b", "c"]);
  });

  test("`status` and `plan` say how many will be admitted, or that they cannot tell", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--edge-max-viewers", "12"] });
    await RandomChannel.start(cluster);
    /** @param {number} viewers */
    const plan = (viewers) => cluster.command("plan", "--viewers", `${viewers}`).catch(String);
    await until("the spare places", async () => (await statusOf(cluster)).tiers.edge.spare === 20);
    assert.match(await plan(20), /has 20 places for 20 viewers.*\nNothing would run out/);
    assert.match(await plan(25), /Error[^]*RUNS OUT \(places\): 5 viewers would be refused/);
    let admitted = 0;
    for (let newcomer = 0; newcomer < 25; newcomer++) {
      const reply = await fetch(`${cluster.masterUrl("match", cluster.edges[newcomer % 2])}?stay`);
      if (reply.status !== 200) continue;
      await occupy(t, urlsIn(await reply.text(), reply.url)[0]);
      admitted++;
    }
    assert.equal(admitted, 20);

    await editAndReload(cluster, "cluster.toml", (text) => text.replace(/^max_viewers = \d+/m, ""));
    await until("them to be unknown", async () => /spare unknown/.test(await cluster.command("status")));
    assert.match(await plan(1000), /Error[^]*It is unknown whether that is enough/);
  });

  test("all viewers of a full fleet change channel at once through a router", async (t) => {
    const init = ["--routers", "1", "--edge-max-viewers", "6"];
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init });
    const [router] = cluster.routers;
    await Promise.all([RandomChannel.start(cluster), RandomChannel.start(cluster, "next")]);
    const signal = AbortSignal.timeout(60_000);
    /** @param {Client} client @param {string} channel */
    const watch = async (client, channel) => {
      const reply = await client.load(cluster.masterUrl(channel, router), { signal });
      return occupy(t, urlsIn(Buffer.from(reply.body).toString(), reply.url)[0]);
    };
    const clients = Array.from({ length: 10 }, () => new Client());
    const stops = [];
    for (const client of clients) stops.push(await watch(client, "match"));
    await until(
      "the router to be full",
      async () => (await router.metric("tidewave_router_free_places")) === 0,
    );
    const refusals = () => clients.map((client) => client.counts.refusals);
    const before = refusals();
    for (const stop of stops) stop();
    for (const client of clients) client.leave();
    await Promise.all(clients.map((client) => watch(client, "next")));
    assert.deepEqual(refusals(), before);
  });

  test("a ticket outlasts the restart of its router", async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      init: ["--routers", "1", "--edge-max-viewers", "1"],
    });
    const [router] = cluster.routers;
    await occupy(t, (await (await RandomChannel.start(cluster)).join()).playlist);
    const isFull = async () => (await router.metric("tidewave_router_free_places")) === 0;
    await until("the router to be full", isFull);
    /** @param {unknown} ticket */
    const queue = (ticket) => ask(`${cluster.masterUrl("match", router)}?queue=${ticket}`);
    const tickets = [];
    while (tickets.length < 2) tickets.push((await queue("new")).headers["tidewave-queue"]);
    await router.restart();
    await until("the router to be full", isFull);
    for (const ticket of tickets.toReversed()) assert.equal((await queue(ticket)).status, 503);
    await setPlaces(cluster, 2);
    await until("the router to have a place", async () => !(await isFull()));
    assert.deepEqual([(await queue(tickets[1])).status, (await queue(tickets[0])).status], [503, 302]);
    assert.equal((await queue(tickets[0])).status, 503);
  });

  test("an ISP's viewer keeps its turn for the sites that it shares with strangers", async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 2, init: ["--routers", "1", "--sites", "2", "--edge-max-viewers", "1"] },
      toml: '[sites.site-0]\nnetworks = ["127.5.0.0/16"]\nexclusive = true\n',
    });
    const [router] = cluster.routers;
    const channel = await RandomChannel.start(cluster);
    const master = cluster.masterUrl("match", router);
    for (const edge of cluster.edges)
      await occupy(t, (await channel.join(`${cluster.masterUrl("match", edge)}?stay`)).playlist);
    const isFull = async () => (await router.metric("tidewave_router_free_places")) === 0;
    await until("the router to be full", isFull);
    let ticket = "new";
    const member = async () => {
      const { status, headers } = await ask(`${master}?queue=${ticket}`, { localAddress: "127.5.0.1" });
      ticket = `${headers["tidewave-queue"]}`;
      return status;
    };
    assert.equal(await member(), 503);
    await configure(cluster, cluster.edges[1], { max_viewers: 3 });
    await cluster.command("reload");
    await until("the router to have a place", async () => !(await isFull()));
    assert.deepEqual([(await ask(master)).status, await member()], [503, 302]);
  });

  test("nobody passes a router's queue by asking an edge", async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      init: ["--routers", "1", "--edge-max-viewers", "1"],
    });
    const [router] = cluster.routers;
    await occupy(t, (await (await RandomChannel.start(cluster)).join()).playlist);
    const isFull = async () => (await router.metric("tidewave_router_free_places")) === 0;
    await until("the router to be full", isFull);
    assert.equal((await ask(`${cluster.masterUrl("match", router)}?queue=new`)).status, 503);
    await until("the edge to hear of the queue", async () =>
      (await ask(cluster.masterUrl("match"))).text.includes("(queue)"),
    );
    await setPlaces(cluster, 2);
    await until("the router to have a place", async () => !(await isFull()));
    assert.equal((await ask(cluster.masterUrl("match"))).status, 503);
  });

  test("the watch page gets in by order of arrival, with hls.js and with the browser's own player", async (t) => {
    const [cluster, newPage] = await Promise.all([
      Cluster.start(t, { shields: 1, init: ["--edge-max-viewers", "1"] }),
      openBrowser(t),
    ]);
    cluster.workspace.start([
      ...[...FFMPEG, "-re", "-stream_loop", "-1", "-i", await makeClip(cluster.workspace, 4)],
      ...words("-map 0:v:0 -map 0:a:0 -c copy -f hls -hls_time 1 -master_pl_name master.m3u8 -method PUT"),
      `${cluster.ingestUrl("match")}/v.m3u8`,
    ]);
    await occupy(t, (await until("the channel", () => listed(cluster.masterUrl("match"))))[0]);
    const pages = [await newPage(), await newPage()];
    await pages[0].addInitScript(() => Reflect.deleteProperty(window, "MediaSource"));
    /** @param {number} at @param {RegExp} text */
    const says = (at, text) =>
      until(`page ${at} to say ${text}`, async () => text.test(await pages[at].innerText("#state")), 30);
    for (const [at, page] of pages.entries()) {
      await page.goto(`${cluster.edges[0].url}/watch/match`);
      await says(at, /is full/);
    }
    assert.equal((await statusOf(cluster)).tiers.edge.queued, 2);
    await setPlaces(cluster, 2);
    await says(0, /Playing/);
    await says(1, /is full/);
    await setPlaces(cluster, 3);
    await says(1, /Playing/);
  });
});

for (const isKept of [true, false]) {
  test(`a viewer who changes channel passes the queue, on ${isKept ? "its kept" : "a new"} connection`, async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      init: ["--routers", "1", "--edge-max-viewers", "1"],
    });
    const [router] = cluster.routers;
    await Promise.all([RandomChannel.start(cluster), RandomChannel.start(cluster, "next")]);
    const agent = new Agent({ keepAlive: true, maxSockets: 1 });
    t.after(() => agent.destroy());
    const [playlist] = urlsIn(
      (await ask(cluster.masterUrl("match"), { agent })).text,
      cluster.masterUrl("match"),
    );
    const play = async () =>
      ask(urlsIn((await ask(playlist, { agent })).text, playlist).at(-1) ?? "", { agent });
    await play();
    await sleep(2000);
    await play();
    await until("a full router", async () => (await router.metric("tidewave_router_free_places")) === 0);
    for (let i = 0; i < 2; ++i)
      assert.equal((await ask(`${cluster.masterUrl("match", router)}?queue=new`)).status, 503);
    await until("the edge to hear of the queue", async () =>
      (await ask(cluster.masterUrl("match"))).text.includes("(queue)"),
    );
    const token = /\/s\/([^/]+)\//.exec(playlist)?.[1];
    const reply = await ask(`${cluster.masterUrl("next")}?leaves=match/${token}`, isKept ? { agent } : {});
    assert.equal(reply.status, 200, reply.text);
  });
}
