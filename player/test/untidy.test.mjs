// The library among backups, proxies and pages that do not behave as they should.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { hlsLoader } from "../src/hls-js.js";
import { registerWorker } from "../src/register-worker.js";
import { installInShaka } from "../src/shaka.js";
import {
  EAST,
  EXPIRED,
  HOME,
  MASTER,
  WEST,
  World,
  contentOf,
  nameOf,
  playing,
  textOf,
  watch,
} from "./world.mjs";

const expireFirstSession = ({ url }) => (url.includes("/token1/") ? EXPIRED : {});

test("backups that refuse everyone do not turn one lost connection into a refusal", async () => {
  for (const backups of [[EAST], [EAST, WEST]]) {
    for (const status of [403, 404]) {
      const world = Object.assign(new World(), { backups });
      const folder = await world.run(world.join());
      world.fault = ({ site }) => (site === HOME ? { isDead: world.log.length === 2 } : { status });
      assert.equal((await world.run(world.client.load(`${folder}0.m3u8`))).status, 200);
      const asked = world.log.length;
      await world.run(watch(world, folder, 10_000));
      assert.ok(world.log.slice(asked).every(({ site }) => site === HOME));
    }
  }
});

test("a backup that refuses is left for one that does not", async () => {
  const { world, load, route } = await playing();
  world.fault = ({ site }) => ({ [HOME]: { isDead: true }, [EAST]: { status: 404 } })[site];
  assert.deepEqual([(await load("0.m3u8")).status, (await load(nameOf(7))).status], [200, 200]);
  assert.deepEqual(route(), ["playlist home", "playlist east", "playlist west", "segment west"]);
});

test("a viewer whose home has failed soon learns of a revocation", async () => {
  for (const [home, limitMs] of [
    [{ isDead: true }, 1000],
    [{ status: 502 }, 1000],
    [{ isSilent: true }, 6000],
  ]) {
    const { world, load } = await playing();
    const revoked = { status: 403, text: "this session has been revoked" };
    world.fault = ({ site }) => (site === HOME ? home : revoked);
    const began = world.now;
    assert.equal(textOf(await load("0.m3u8")), revoked.text);
    assert.ok(world.now - began < limitMs, `${world.now - began} ms`);
  }
});

test("two servers' bytes are never shown as one segment unless they were verified", async () => {
  const noDigest = { "Repr-Digest": "" };
  // A proxy drops the backup's digest, or the page has no way to compute one.
  for (const [headers, platform] of [
    [noDigest, {}],
    [{}, { sha256: undefined }],
  ]) {
    const { world, load } = await playing({ platform });
    world.fault = ({ site }) => (site === HOME ? { hangsHalfway: true, isWrong: true } : { headers });
    assert.ok(contentOf(7).equals((await load("0-7.m4s")).body));
  }
});

test("a segment that was resumed has the headers of the whole", async () => {
  const { load, at } = await playing();
  at(HOME, { hangsHalfway: true });
  const { headers, body } = await load(nameOf(7));
  assert.deepEqual([headers.get("Content-Length"), headers.get("Content-Range")], [`${body.length}`, null]);
});

test("a page's renew that never ends holds up no request beyond its timeout, and no later renewal", async () => {
  let calls = 0;
  const { world, folder, load } = await playing({ renew: (url) => (calls++ ? url : new Promise(() => {})) });
  world.fault = expireFirstSession;
  await assert.rejects(load("0.m3u8", { timeoutMs: 10_000 }), { name: "TimeoutError" });
  assert.equal((await world.run(world.client.load(`${folder}0.m3u8`))).status, 200);
});

test("a request that is cancelled ends at once, whatever renewal it waits for", async () => {
  const { world, folder } = await playing({ renew: () => new Promise(() => {}) });
  world.fault = expireFirstSession;
  const controls = [new AbortController(), new AbortController()];
  const loads = controls.map(({ signal }) => world.client.load(`${folder}0.m3u8`, { signal }));
  await world.run(world.sleep(1000));
  for (const index of [1, 0]) {
    controls[index].abort();
    await assert.rejects(world.run(loads[index]), { name: "AbortError" });
    assert.ok(world.now < 8000);
  }
});

test("a session is replaced with the page's newest Authorization", async () => {
  const world = new World();
  const bearing = (token) => ({ headers: { Authorization: `Bearer ${token}` } });
  await world.run(world.client.load(MASTER, bearing("old")));
  world.fault = expireFirstSession;
  await world.run(world.client.load(`${HOME}/live/match/s/token1/1/0.m3u8`, bearing("new")));
  assert.equal(new Headers(world.requests("master")[1].headers).get("Authorization"), "Bearer new");
});

test("Authorization goes only to the host that the player asked, as with a redirect", async () => {
  for (const how of [{ isDead: true }, { redirectTo: "https://elsewhere.test" }]) {
    const { world, load, at } = await playing();
    at(HOME, how);
    for (const file of ["0.m3u8", nameOf(7)])
      await load(file, { headers: { authorization: "secret", "CMCD-Status": "bs" } });
    assert.notEqual(world.log.at(-1).site, HOME);
    for (const { site, headers } of world.log)
      assert.deepEqual(headers, { ...(site === HOME && { authorization: "secret" }), "CMCD-Status": "bs" });
  }
});

test("a session that came over HTTPS goes to no backup in the clear", async () => {
  const world = Object.assign(new World(), { backups: ["http://clear.test", WEST] });
  const folder = await world.run(world.join());
  world.fault = ({ site }) => ({ isDead: site === HOME });
  await world.run(world.client.load(`${folder}0.m3u8`));
  assert.deepEqual(
    world.requests("playlist").map(({ site }) => site),
    [HOME, WEST],
  );
});

test("a wall of 25 players keeps each one's backups and playlists", async () => {
  const world = new World();
  const folders = [];
  while (folders.length < 25) folders.push(await world.run(world.join()));
  const loadAll = () => world.run(Promise.all(folders.map((folder) => world.client.load(`${folder}0.m3u8`))));
  await loadAll();
  world.fault = ({ site }) => (site === HOME ? { behind: 5 } : {});
  const reply = await world.run(world.client.load(`${folders[0]}0.m3u8`));
  assert.match(textOf(reply), new RegExp(`SEQUENCE:${world.newest - 2}\n`));
});

test("a wait for a place at one cluster does not hold up a master at another", async () => {
  const world = new World();
  world.fault = ({ site }) => (site === HOME ? { status: 503, headers: { "Retry-After": "60" } } : {});
  const control = new AbortController();
  world.after(1000, () => control.abort());
  await assert.rejects(world.run(world.client.load(MASTER, { signal: control.signal })));
  await world.run(world.client.load(MASTER.replace(HOME, "https://other-cluster.test")));
  assert.ok(world.now < 2000, `${world.now} ms`);
});

test("the manual's renew keeps a clip a clip", async () => {
  const manual = await readFile(new URL("../../docs/client-library.md", import.meta.url), "utf8");
  const options = /new Client\((\{\n[^]*?\n\})\);/.exec(manual)[1];
  const make = new Function("fetchNewToken", "showNotice", `return ${options}`);
  const world = new World(
    1,
    make(async () => "new", String),
  );
  world.fault = ({ at }) => (at === 0 ? { status: 503, headers: { "Retry-After": "2" } } : {});
  await world.run(world.client.load(`${MASTER}?start=100&end=200&entry=old`));
  assert.equal(world.log[1].url, `${MASTER}?start=100&end=200&entry=new&queue=new`);
});

/** Loads as hls.js does. Gives that field of the answer, or the URL that was left to hls.js's own loader. */
function loadInHlsJs(world, url, xhrSetup, field = "code") {
  globalThis.XMLHttpRequest = class extends EventTarget {};
  const loading = new Promise((resolve, reject) => {
    class Stock {
      stats = { loading: { start: 0 }, retry: 0 };

      load(context) {
        assert.equal(this.stats.loading.start, 0, "a loader can be used only once");
        resolve(context.url);
      }
    }
    const Loader = hlsLoader({ DefaultConfig: { loader: Stock } }, world.client);
    const callbacks = {
      onSuccess: (answer) => resolve(answer[field]),
      onError: ({ text }) => reject(new Error(text)),
    };
    new Loader({ xhrSetup }).load({ url }, { loadPolicy: {} }, callbacks);
  });
  return world.run(loading);
}

test("an xhrSetup that listens to its request, or sends it through a proxy, still plays", async () => {
  const { world, folder } = await playing();
  const url = `${folder}0.m3u8`;
  assert.equal(await loadInHlsJs(world, url, (xhr) => xhr.addEventListener("load", () => {})), 200);
  const proxied = (xhr) => xhr.open("GET", `https://page.test/proxy?to=${encodeURIComponent(url)}`);
  assert.equal(await loadInHlsJs(world, url, proxied), url);
});

test("hls.js is not steered while it plays parts, as the library moves it and a change of pathway freezes it", async () => {
  const steered =
    '#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI="s/a/steering.json",PATHWAY-ID="main"\ns/a/1/0.m3u8\n';
  const isSteered = async (file, comment = "") => {
    const world = Object.assign(new World(), { fault: () => ({ text: steered + comment }) });
    const master = await loadInHlsJs(world, `${HOME}/live/match/${file}`, undefined, "data");
    assert.match(master, /^#EXTM3U\n(.*\n)?s\/a\/1\/0\.m3u8\n/);
    return master.includes("STEERING");
  };
  assert.equal(await isSteered("low-latency.m3u8"), false);
  assert.equal(
    await isSteered("low-latency.m3u8", "# Without low latency, as this edge is too full\n"),
    true,
  );
  assert.equal(await isSteered("master.m3u8"), true);
});

test("Content Steering follows a session that was replaced", async () => {
  const { world, load } = await playing();
  const steering = (number) => `${HOME}/live/match/s/token${number}/steering.json?main=a`;
  let askInShaka;
  const NetworkingEngine = { registerScheme: (_, plugin) => (askInShaka = plugin), PluginPriority: {} };
  const HttpFetchPlugin = { parse: (uri) => uri };
  installInShaka({ net: { NetworkingEngine, HttpFetchPlugin }, util: { Error: {} } }, world.client);
  for (const ended of [1, 2]) {
    world.fault = ({ url }) => (url.includes(`/token${ended}/`) ? EXPIRED : {});
    await load("0.m3u8");
    // A steering manifest can lead the player on to the token with which it was fetched.
    for (const url of [steering(1), steering(ended)]) {
      assert.equal(await loadInHlsJs(world, url), steering(ended + 1));
      assert.equal(askInShaka(url, { method: "GET" }), steering(ended + 1));
    }
  }
});

for (const delayMs of [1000, 1500, 3000]) {
  test(`a home link with a queue of ${delayMs} ms leaves retries for a real fault`, async () => {
    const { world, folder, load, at } = await playing();
    // A full queue holds up every answer alike, and pings too.
    world.fault = () => ({ delayMs });
    await world.run(watch(world, folder, world.now + 30_000));
    assert.ok(world.client.counts.retries <= 4, `it spent ${world.client.counts.retries}`);
    world.log.length = 0;
    // Whichever two sites it tries first have died.
    world.fault = () => ({ isDead: world.requests("playlist").length <= 2 });
    assert.equal((await load("0.m3u8")).status, 200);

    // The link is clear again, so silence is noticed as soon as ever.
    at(world.requests("playlist").at(-1).site, { isSilent: true });
    const began = world.now;
    await load(nameOf(7));
    assert.ok(world.now - began < 1100);
  });
}

test("a segment that is slowed for a ceiling is not fetched elsewhere, unless it stops", async () => {
  const { world, load, at } = await playing();
  const headers = { "CMSD-Dynamic": '"tidewave";tidewave-ceiling=400' };
  const elsewhere = () => world.requests("segment").filter(({ site }) => site !== HOME).length;
  at(HOME, { chunkMs: 450, headers });
  await load(nameOf(7));
  assert.equal(elsewhere(), 0);
  world.fault = ({ site, kind }) =>
    site === HOME && { hangsHalfway: true, headers, isSilent: kind === "ping" };
  assert.equal((await load(nameOf(8))).status, 200);
  assert.equal(elsewhere(), 1);
});

test("a page whose browser refuses a service worker, or never hands it over, goes on without", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(console, "warn", () => {});
  const setGlobal = (name, value) => {
    const before = Object.getOwnPropertyDescriptor(globalThis, name);
    Object.defineProperty(globalThis, name, { value, configurable: true });
    t.after(() => (before ? Object.defineProperty(globalThis, name, before) : delete globalThis[name]));
  };
  const serviceWorker = { addEventListener() {} };
  setGlobal("navigator", { serviceWorker });
  setGlobal("location", { href: "https://tv.test/" });
  serviceWorker.register = () => Promise.reject(new DOMException("denied", "NotSupportedError"));
  assert.equal(await registerWorker("/worker.js"), false);
  const active = { postMessage: () => queueMicrotask(() => t.mock.timers.tick(10_000)) };
  serviceWorker.register = async () => ({ scope: "https://tv.test/", active });
  assert.equal(await registerWorker("/worker.js"), false);
});
