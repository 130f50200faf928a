// A viewer keeps its place, its backups and its turn in the queue.
import assert from "node:assert/strict";
import { test } from "node:test";

import { EAST, EXPIRED, HOME, MASTER, World, nameOf, playing, watch } from "./world.mjs";

const FULL = { status: 503, headers: { "Retry-After": "2", "Tidewave-Queue": "ticket" } };
const NEWS = `${HOME}/live/news/master.m3u8`;
const mastersOf = (world) => world.requests("master").map(({ url }) => url);

test("a renewal names the session that it replaces, also at its edge when `renew` gives a router", async () => {
  const router = "https://router.test/live/match/master.m3u8";
  for (const renew of [undefined, () => router]) {
    const { world, load } = await playing({ renew });
    world.fault = ({ url, kind, site }) => {
      if (kind !== "master") return url.includes("/token1/") ? EXPIRED : {};
      return site === HOME && url.includes("leaves=match/token1&renews") ? {} : FULL;
    };
    assert.equal((await load("0.m3u8", { signal: world.abortAfter(1000) })).status, 200);
  }
});

test("after leave() the first request names the old session, and a second goes to the edge that served it", async () => {
  const { world, folder, at } = await playing();
  at(HOME, { isDead: true });
  await world.run(watch(world, folder, 12_000));
  at(HOME, FULL);
  world.client.leave();
  assert.equal((await world.run(world.client.load(NEWS, { signal: world.abortAfter(1000) }))).status, 200);
  assert.deepEqual(mastersOf(world), [
    `${NEWS}?leaves=match/token1&queue=new`,
    `${EAST}/live/news/master.m3u8?leaves=match/token1`,
  ]);
});

test("the site that gave a session is a backup of it, also after a renewal", async () => {
  const world = Object.assign(new World(), { backups: [EAST] });
  const folder = await world.run(world.join());
  world.fault = ({ site }) => ({ isDead: site === EAST });
  assert.equal((await world.run(world.client.load(`${folder.replace(HOME, EAST)}0.m3u8`))).status, 200);

  world.backups = [HOME];
  world.fault = ({ site, url }) =>
    site === HOME ? { isDead: true } : url.includes("/token1/") ? EXPIRED : {};
  const { numbers } = await world.run(watch(world, folder, 90_000));
  assert.ok(numbers.at(-1) >= world.newest - 2, `it stopped at ${numbers.at(-1)}`);
});

test("a wait in the queue outlasts a router that is away, for as long as its ticket", async () => {
  for (const away of [{ isDead: true }, { isSilent: true }, { status: 502 }]) {
    const world = new World();
    world.fault = ({ at }) => (at < 1000 ? FULL : at < 60_000 ? away : {});
    assert.equal((await world.run(world.client.load(MASTER, { timeoutMs: 10_000 }))).status, 200);
    assert.equal(mastersOf(world).at(-1), `${MASTER}?queue=ticket`);
  }
  const world = new World();
  world.fault = ({ at }) => (at < 1000 ? FULL : { isDead: true });
  await assert.rejects(world.run(world.client.load(MASTER)));
  assert.equal(Math.floor(world.now / 60_000), 3);
});

test("a query that is not Tidewave's is sent as it is, until the server shows that it has a queue", async () => {
  const signed = `${MASTER}?Expires=1&Signature=a`;
  const world = new World();
  await world.run(world.client.load(signed));
  world.fault = () => (world.log.length === 2 ? FULL : {});
  await world.run(world.client.load(signed));
  assert.deepEqual(mastersOf(world), [signed, signed, `${signed}&queue=ticket`]);
  assert.ok(world.now < 1000, "it must be listed at once");
});

test("a second try does not wait for the first in the browser's cache", async () => {
  const { world, load } = await playing();
  world.fault = ({ kind }) => ({ isSilent: kind === "playlist" && world.requests(kind).length === 1 });
  await load("0.m3u8");
  assert.deepEqual(
    world.requests("playlist").map(({ site, cache }) => [site, cache]),
    [
      [HOME, undefined],
      [HOME, "no-store"],
    ],
  );
});

test("a segment that was refused is replaced in the browser's cache", async () => {
  const world = Object.assign(new World(), { backups: [] });
  const segment = (await world.run(world.join())) + nameOf(100);
  world.fault = () => ({ isWrong: world.requests("segment").length === 1 });
  await assert.rejects(world.run(world.client.load(segment)), /checksum/);
  for (let again = 0; again < 2; again++) await world.run(world.client.load(segment));
  assert.deepEqual(
    world.requests("segment").map(({ cache }) => cache),
    [undefined, "reload", undefined],
  );
});
