// nginx and Varnish stand in for another CDN, with the configurations that the manual gives.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { Agent } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed, urlsIn } from "./support/edge.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { ROOT, freePort, until } from "./support/process.mjs";
import { TestCard } from "./support/test-card.mjs";

const KEY = "the-cdn-key";
const CDN_TABLE = `[cdns.big]\nkey_sha256 = "${createHash("sha256").update(KEY).digest("hex")}"\n`;

/**
 * @param {Cluster} cluster
 * @param {"nginx" | "vcl"} language
 * @param {string} address At which it listens.
 * @param {string} root What it forwards.
 */
async function startCache({ workspace, edges }, language, address, root) {
  const manual = await readFile(join(ROOT, "docs/cdn.md"), "utf8");
  const text = manual
    .split(`\`\`\`${language}\n`)[1]
    .split("```")[0]
    .replace("edge.example.net:80", new URL(edges[0].url).host)
    .replace("/var/cache/tidewave", workspace.path("cache"))
    .replace("listen 8080", `listen ${address}`)
    .replace("/overflow/", root)
    .replace("KEY", KEY);
  assert.doesNotMatch(text, /example\.net/);
  const file = workspace.path(`cache.${language}`);
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path .;`);
  const frame = `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${folders.join(" ")}`;
  await writeFile(file, language === "nginx" ? `${frame}\n${text}}\n` : text);
  const cache = workspace.start(
    language === "nginx"
      ? ["/usr/sbin/nginx", "-e", "stderr", "-p", workspace.path(""), "-c", file]
      : [
          "/usr/sbin/varnishd",
          "-j",
          "none",
          "-F",
          "-T",
          "none",
          "-n",
          workspace.path("varnish"),
          "-a",
          address,
          "-f",
          file,
        ],
  );
  await until("the cache to listen", () => ask(`http://${address}/`));
  return cache;
}

/**
 * @param {import("node:test").TestContext} t
 * @param {"nginx" | "vcl"} language
 */
async function serveAsOrigin(t, language) {
  const cluster = await Cluster.start(t, {
    shields: 1,
    toml: `${CDN_TABLE}[channels.match]\nrequire_entry = true\n`,
  });
  const channel = await RandomChannel.start(cluster);
  const address = `127.0.0.1:${await freePort()}`;
  const cache = await startCache(cluster, language, address, "/cdn/");
  const master = `http://${address}/cdn/match/master.m3u8`;
  await until("three segments", async () => (await listed((await listed(master))[0])).length === 3);
  // Chromium asks so, and cannot parse a playlist that comes with 206.
  const [variant] = await listed(master);
  const ranged = [master, variant, (await listed(variant))[0]].map(
    async (url) => (await ask(url, { headers: { Range: "bytes=0-" } })).status,
  );
  assert.deepEqual(await Promise.all(ranged), [200, 200, 206]);

  const agent = new Agent({ keepAlive: true, maxSockets: 50 });
  /** @type {Map<string, { from: number, until: number }>} While each path was in demand. */
  const asked = new Map();
  let requests = 0;
  const get = async (/** @type {string} */ url) => {
    const { pathname } = new URL(url);
    const span = asked.get(pathname) ?? { from: performance.now(), until: 0 };
    asked.set(pathname, span);
    requests += 1;
    const reply = await ask(url.endsWith(".ts") ? `${url}?viewer=${requests}` : url, {
      agent,
      headers: { Cookie: "a=b" },
    });
    span.until = performance.now();
    assert.equal(reply.status, 200, reply.text);
    return reply;
  };
  const watch = async (/** @type {number} */ viewer) => {
    await sleep(viewer * 5);
    const [playlist] = urlsIn((await get(master)).text, master);
    for (let round = 0; round < 4; round += 1) {
      const segment = `${urlsIn((await get(playlist)).text, playlist).at(-1)}`;
      assert.ok((await get(segment)).body.equals(channel.segments[Number(segment.split("-")[1])]));
      await sleep(2000);
    }
  };
  const publish = async () => {
    for (let round = 0; round < 4; round += 1) await Promise.all([channel.publish(), sleep(2000)]);
  };
  const pulled = () => cluster.edges[0].metric("tidewave_edge_cdn_total", 'what="pull"');
  const before = await pulled();
  await Promise.all([publish(), ...Array.from({ length: 400 }, (_, viewer) => watch(viewer))]);
  agent.destroy();
  await cache.stop("SIGTERM");
  const pulls = (await pulled()) - before;
  // A share of the requests would measure how fast this process asks. On time, this is about 0.6% of them.
  let needed = 0;
  for (const [path, span] of asked)
    needed += path.endsWith(".ts") ? 1 : Math.ceil((span.until - span.from) / 1000) + 1;
  t.diagnostic(`${pulls} of ${requests} requests reached the edge, and ${needed} might have`);
  assert.ok(pulls > 0 && pulls <= needed, `${pulls} pulls, where ${needed} would do`);
  for (const path of asked.keys()) assert.equal((await ask(cluster.edges[0].url + path)).status, 403);
}

/** @param {import("node:test").TestContext} t */
async function keepNothingOld(t) {
  const cluster = await Cluster.start(t, { shields: 1, toml: CDN_TABLE });
  const channel = await RandomChannel.start(cluster, "match", 3, "encrypted");
  const address = `127.0.0.1:${await freePort()}`;
  await startCache(cluster, "nginx", address, "/cdn/");
  const [playlist] = await listed(`http://${address}/cdn/match/master.m3u8`);
  await until("three segments", async () => (await listed(playlist)).length === 3);
  await channel.publish();
  const direct = cluster.edges[0].url + new URL(playlist).pathname;
  await until("a fourth", async () => {
    const { text } = await ask(direct, { headers: { Authorization: `Bearer ${KEY}` } });
    return urlsIn(text, direct).length === 4;
  });
  await sleep(2500);
  const crowd = (/** @type {string} */ url) => Promise.all(Array.from({ length: 50 }, () => ask(url)));
  for (const { text } of await crowd(playlist)) assert.equal(urlsIn(text, playlist).length, 4);
}

/** @param {import("node:test").TestContext} t */
async function overflow(t) {
  // Shaka Player tells pathways apart by their hosts alone.
  const address = `127.0.0.2:${await freePort()}`;
  const cdn = `http://${address}`;
  const cluster = await Cluster.start(t, {
    shields: 1,
    init: ["--routers", "1", "--edge-max-viewers", "1"],
    toml: `${CDN_TABLE}url = "${cdn}"\n`,
  });
  const [edge] = cluster.edges;
  const cache = await startCache(cluster, "nginx", address, "/overflow/");
  const card = new TestCard(cluster, await LossyUplink.open(t, cluster));
  const open = await openPlayers(t, cluster.workspace, []);
  const [onlyPlace] = await until("the channel", () => listed(cluster.masterUrl("ts")));
  await until("three segments", async () => (await listed(onlyPlace)).length >= 3);
  const keepPlace = setInterval(
    () =>
      listed(onlyPlace)
        .then((segments) => ask(`${segments.at(-1)}`))
        .catch(() => {}),
    500,
  );
  t.after(() => clearInterval(keepPlace));
  await until("the edge to be full", async () => (await edge.metric("tidewave_edge_viewers")) >= 1);

  const [ts, fmp4] = ["ts", "fmp4"].map((channel) => cluster.masterUrl(channel, cluster.routers[0]));
  const [hlsJs, shaka] = await Promise.all([open.browser("hls.js", fmp4), open.browser("Shaka", ts)]);
  const unsteered = [open.ffmpeg(fmp4), open.gstreamer("playbin3", ts), await open.browser("Chromium", ts)];
  await each([hlsJs, shaka, ...unsteered], (player) => player.shows("start", () => true));
  assert.deepEqual([hlsJs.source, shaka.source], [cdn, cdn]);
  assert.equal(await edge.metric("tidewave_edge_viewers"), 1);
  await each(unsteered, (player) => player.close());

  const [segment] = await listed((await listed(cluster.masterUrl("ts")))[0]);
  assert.equal((await ask(segment)).status, 200);
  assert.equal((await ask(segment.replace("/overflow/ts/", "$&f"))).status, 403);

  const freezes = timeFreezes(t, { hlsJs, shaka });
  await cache.stop();
  const goal = card.liveFrame;
  await each([hlsJs, shaka], (player) =>
    player.shows(`play past frame ${goal}`, ({ frame }) => frame > goal),
  );
  t.diagnostic(`longest freeze: ${freezes()}`);
  assert.deepEqual([hlsJs.source, shaka.source], [edge.url, edge.url]);
}

test("another CDN", { concurrency: true }, async (t) => {
  await Promise.all([
    t.test("nginx as a paid channel's CDN pulls a segment once, and a playlist once a second", (subtest) =>
      serveAsOrigin(subtest, "nginx"),
    ),
    t.test("so does Varnish", (subtest) => serveAsOrigin(subtest, "vcl")),
    t.test("nginx serves no playlist beyond its second", keepNothingOld),
    t.test("players overflow to it, and come back when it dies", overflow),
  ]);
});
