// Each rule of docs/reference/client-rules.md by itself, in virtual time.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { matchesChecksum } from "../src/checksum.js";
import { browserPlatform } from "../src/platform.js";
import { isOlder, outlineOf } from "../src/playlist.js";
import { backupsIn, parseTarget } from "../src/urls.js";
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

test("with no fault it adds no request", async () => {
  const { world, folder } = await playing();
  await world.run(watch(world, folder, 66_000));
  assert.equal(world.log.length, 60);
  assert.ok(world.log.every(({ site, kind }) => site === HOME && kind !== "ping"));
});

test("a silent site is pinged, hedged within a second, and then left alone", async () => {
  const { world, folder, load, at, route } = await playing();
  at(HOME, { isSilent: true });
  const began = world.now;
  assert.equal((await load("0.m3u8")).url, `${folder}0.m3u8`);
  assert.ok(world.now - began < 1000);
  await load(nameOf(1));
  assert.deepEqual(route(), ["playlist home", "ping home", "playlist east", "segment east"]);
});

test("a second silent site is passed too, also in a hidden tab", async () => {
  for (const [throttleMs, limit] of [
    [0, 2000],
    [1000, 10_000],
  ]) {
    const { world, load } = await playing();
    Object.assign(world, { throttleMs, fault: ({ site }) => ({ isSilent: site !== WEST }) });
    assert.equal((await load("0.m3u8", { timeoutMs: limit })).status, 200);
  }
});

test("a backup that is slow to connect gets no ping, and no other is asked until the request is late", async () => {
  for (const [delayMs, others] of [
    [1300, []],
    [1800, ["segment west"]],
  ]) {
    const { world, load, route } = await playing();
    world.fault = ({ site }) => (site === HOME ? { isDead: true } : { delayMs: site === EAST ? delayMs : 0 });
    await load(nameOf(1));
    assert.deepEqual(route(), ["segment home", "segment east", ...others]);
  }
});

test("a backup that the viewer plays from is pinged and passed as soon as its own site", async () => {
  const { world, load, at } = await playing();
  at(HOME, { isDead: true });
  await load(nameOf(1));
  world.fault = ({ site }) => ({ isSilent: site !== WEST });
  const began = world.now;
  await load(nameOf(2));
  assert.ok(world.now - began < 1000);
});

test("a playlist that a fresh site holds goes to no other site", async () => {
  const { world, load } = await playing();
  world.fault = ({ kind }) => ({ delayMs: kind === "playlist" ? 8000 : 0 });
  await load("0.m3u8");
  assert.ok(world.log.every(({ site }) => site === HOME));
  assert.equal(world.requests("playlist").length, 2);
});

test("a playlist that a stale site holds goes to a backup only if that is fresh", async () => {
  for (const isBackupFresh of [true, false]) {
    const { world, load, route } = await playing();
    world.fault = ({ kind, site }) =>
      site === EAST && isBackupFresh ? {} : { delayMs: kind === "ping" ? 0 : 8000, report: { fresh: false } };
    await load("0.m3u8");
    assert.equal(route().includes("playlist east"), isBackupFresh);
  }
});

test("a blocking reload is not suspected before its segment is due", async () => {
  const { world, load, at } = await playing();
  await load("0.m3u8");
  at(HOME, { delayMs: 2100 });
  await load("0.m3u8?_HLS_msn=104");
  assert.equal(world.log.length, 2);
});

test("the 503 that ends a blocking reload is no site's fault", async () => {
  const { world, load } = await playing();
  world.fault = ({ kind }) => (kind === "playlist" ? { delayMs: 6000, status: 503 } : {});
  assert.equal((await load("0.m3u8?_HLS_msn=104")).status, 503);
  assert.ok(world.log.every(({ site }) => site === HOME));
});

test("a slow segment is raced from the byte that it has reached", async () => {
  const { world, load, at } = await playing();
  at(HOME, { chunkMs: 300 });
  const told = [];
  const reply = await load(nameOf(7), { onProgress: ({ chunk }) => told.push(chunk) });
  assert.deepEqual(
    [reply.status, Buffer.from(reply.body), Buffer.concat(told)],
    [200, contentOf(7), contentOf(7)],
  );
  assert.equal(world.requests("segment")[1].range, "bytes=3000-");
});

test("an answer that was already under way does not bring a viewer back to a slow site", async () => {
  const { world, folder, load, route } = await playing();
  await load("0.m3u8");
  world.fault = ({ site, kind }) =>
    site === HOME ? { chunkMs: 300, delayMs: kind === "playlist" ? 2000 : 0 } : {};
  await world.run(
    Promise.all(["0.m3u8?_HLS_msn=104", nameOf(7)].map((file) => world.client.load(folder + file))),
  );
  await load(nameOf(8));
  assert.equal(route().at(-1), "segment east");
  assert.equal(world.client.counts.failovers, 1);
});

test("a playlist that a later request has passed is asked for again, and its site is not blamed", async () => {
  const { world, folder, load } = await playing();
  world.fault = () => (world.log.length === 1 ? { behind: 1, delayMs: 200 } : {});
  const [slow, quick] = await world.run(Promise.all([0, 1].map(() => world.client.load(`${folder}0.m3u8`))));
  assert.equal(textOf(slow), textOf(quick));
  await load(nameOf(8));
  assert.ok(world.log.every(({ site }) => site === HOME));
});

test("a backup's refusal does not end a request that the first site goes on to answer", async () => {
  const { world, load } = await playing();
  world.fault = ({ site }) =>
    site === HOME ? { delayMs: 1500 } : { status: 403, text: "this edge has no country_database" };
  assert.equal((await load(nameOf(7))).status, 200);
});

test("on a narrow home link races add under 10% of bytes, and leave the reserve", async () => {
  const { world, folder, load } = await playing();
  world.linkMs = 230;
  const { segments } = await world.run(watch(world, folder, 306_000));
  const bytes = world.requests("segment").reduce((sum, { bytes }) => sum + bytes, 0);
  assert.ok(bytes < 1.1 * segments.length * contentOf(0).length, `${bytes} for ${segments.length}`);
  world.fault = ({ site }) => ({ isDead: site !== WEST });
  assert.equal((await load("0.m3u8")).status, 200);
});

test("a player's own byte range is hedged whole", async () => {
  const { world, load, at } = await playing();
  at(HOME, { hangsHalfway: true, delayMs: 0 });
  const reply = await load(nameOf(7), { headers: { Range: "bytes=100-4099" } });
  assert.deepEqual([reply.status, Buffer.from(reply.body)], [206, contentOf(7).subarray(100, 4100)]);
  assert.ok(world.requests("segment").every(({ range }) => range === "bytes=100-4099"));
});

test("wrong bytes are fetched again, and fail if every site has them", async () => {
  const { world, load, at } = await playing();
  at(HOME, { isWrong: true });
  for (const file of [nameOf(7), "0-7.m4s"])
    assert.deepEqual(Buffer.from((await load(file)).body), contentOf(7));
  world.fault = () => ({ isWrong: true });
  await assert.rejects(load(nameOf(8)), /does not match its checksum/);
});

test("a 403 or 404 goes to the player at once", async () => {
  for (const how of [{ status: 404 }, { status: 403, text: "this session has been revoked" }]) {
    const { world, load, at } = await playing();
    at(HOME, how);
    assert.deepEqual([(await load("0.m3u8")).status, world.log.length], [how.status, 1]);
  }
});

test("a viewer goes home after 20 to 60 s and three pings, unless home is full or stale", async () => {
  for (const report of [{}, { room: false }, { fresh: false }]) {
    const { world, folder, load, at } = await playing();
    at(HOME, { isDead: true });
    await load("0.m3u8");
    const left = world.now;
    at(HOME, { report });
    await world.run(watch(world, folder, left + 70_000));
    const back = world.requests("playlist").find(({ site, at }) => site === HOME && at > left);
    assert.equal(Boolean(back), Object.keys(report).length === 0);
    if (back) assert.deepEqual([back.at > left + 22_000, world.requests("ping").length], [true, 3]);
  }
});

test("a redirect is followed by later requests", async () => {
  const { load, at, route } = await playing();
  at(HOME, { redirectTo: "https://sibling.test" });
  await load("0.m3u8");
  await load(nameOf(7));
  assert.deepEqual(route(), ["playlist home", "segment sibling"]);
});

test("a master is never hedged", async () => {
  const { world, at, route } = await playing();
  at(HOME, { isSilent: true });
  await assert.rejects(world.run(world.client.load(MASTER, { timeoutMs: 20_000 })), { name: "TimeoutError" });
  assert.deepEqual(route(), ["master home"]);
});

test("a refused viewer joins at the time that it was given, however often its player asks", async () => {
  const world = new World(1, { renew: (url) => `${url}?entry=new` });
  world.fault = ({ at }) => (at < 40_000 ? { status: 503, headers: { "Retry-After": "25" } } : {});
  for (let reply; !reply;) {
    const control = new AbortController();
    world.after(3000, () => control.abort());
    reply = await world.run(world.client.load(MASTER, { signal: control.signal }).catch(() => undefined));
  }
  const gaps = world.log.slice(1).map(({ at }, index) => Math.floor((at - world.log[index].at - 20) / 1000));
  assert.deepEqual([gaps, world.log[2].url], [[25, 25], `${MASTER}?entry=new&queue=new`]);
});

test("a refused viewer brings its latest ticket back, also after an error, and never one that got it in", async () => {
  const world = new World();
  const refusal = (ticket) => ({ status: 503, headers: { "Retry-After": "2", "Tidewave-Queue": ticket } });
  const answers = [refusal("a.1"), refusal("a 2&"), { status: 404 }];
  world.fault = () => answers.shift();
  const statuses = [];
  for (const query of ["?queue=stale&start=5", "", ""])
    statuses.push((await world.run(world.client.load(MASTER + query))).status);
  assert.deepEqual(statuses, [404, 200, 200]);
  assert.deepEqual(
    world.log.map(({ url }) => new URL(url).search),
    ["?start=5&queue=new", "?start=5&queue=a.1", "?start=5&queue=a%202%26", "?queue=a%202%26", "?queue=new"],
  );
});

test("an ended session is replaced once, with a new access token, and the player keeps its URLs", async () => {
  const { world, folder } = await playing({ renew: (url) => `${url}?entry=new` });
  world.fault = ({ url }) => (url.includes("/token1/") ? EXPIRED : {});
  const urls = [`${folder}0.m3u8`, folder + nameOf(7)];
  const replies = await world.run(Promise.all(urls.map((url) => world.client.load(url))));
  assert.deepEqual(
    replies.map(({ status, url }) => [status, url]),
    urls.map((url) => [200, url]),
  );
  assert.deepEqual(
    world.requests("master").map(({ url }) => url),
    [`${MASTER}?entry=new&leaves=match/token1&renews&queue=new`],
  );
});

test("no session is replaced by one of another event, or of origins that have begun afresh", async () => {
  const afresh = "the origins have begun afresh since the session began: start from master.m3u8";
  for (const [event, text] of [
    [2, EXPIRED.text],
    [1, afresh],
  ]) {
    const { world, load } = await playing();
    Object.assign(world, {
      event,
      fault: ({ url }) => (url.includes("token1") ? { status: 403, text } : {}),
    });
    assert.equal(textOf(await load("0.m3u8")), text);
  }
});

test("a segment at another CDN is verified, and goes to no site", async () => {
  const { world, route } = await playing();
  world.fault = () => ({ isWrong: true });
  await assert.rejects(world.run(world.client.load(`https://cdn.test/overflow/match/pass/1/${nameOf(7)}`)));
  assert.deepEqual(route(), ["segment cdn"]);
});

test("checksums are verified without crypto.subtle", async () => {
  const platform = { ...browserPlatform(), sha256: undefined };
  const digest = createHash("sha256").update(contentOf(7)).digest("base64");
  const headers = new Headers({ "Repr-Digest": `sha-256=:${digest}:` });
  const matches = (name, content) => matchesChecksum(platform, nameOf(name), headers, contentOf(content));
  assert.deepEqual([await matches(7, 7), await matches(7, 8), await matches(8, 7)], [true, false, false]);
});

test("playlists are ordered by their segments, parts and end, and MPDs by their time", () => {
  const hls = (first, rest) => `#EXTM3U\r\n#EXT-X-MEDIA-SEQUENCE:${first}\r\n#EXTINF:2,\r\na\r\n${rest}`;
  const mpd = (attributes) => `<?xml version="1.0"?>\n<MPD\n${attributes}>`;
  for (const rising of [
    [
      hls(5, ""),
      hls(5, "#EXT-X-PART:\n"),
      hls(5, "#EXT-X-PART:\n#EXT-X-PART:\n"),
      hls(5, "#EXT-X-SKIP:SKIPPED-SEGMENTS=1\n"),
      hls(6, ""),
      hls(6, "#EXT-X-ENDLIST\n"),
    ],
    ["2026-01-01T00:00:00Z", "2026-01-01T00:00:02Z"]
      .map((time) => mpd(` publishTime="${time}"`))
      .concat(mpd("")),
  ]) {
    const outlines = rising.map(outlineOf);
    for (const [a, next] of outlines.entries()) {
      for (const [b, shown] of outlines.entries())
        assert.equal(isOlder(next, shown), a < b, `${a} after ${b}`);
    }
  }
});

test("other URLs are left alone, and so are backups that are no URLs", () => {
  for (const url of [
    "",
    "data:,/live/a/master.m3u8",
    `${HOME}/live/a/s/t/steering.json`,
    `${HOME}/?u=${MASTER}`,
  ])
    assert.equal(parseTarget(url), undefined, url);
  assert.equal(parseTarget(`${HOME}/tv/live/a/s/t/1/0.m3u8?x#y`).base, `${HOME}/tv`);
  const headers = new Headers({ "Tidewave-Backups": `${EAST}:443/, javascript:x,, http://[, ${WEST}/tv` });
  assert.deepEqual(backupsIn(headers), [EAST, `${WEST}/tv`]);
});
