// What the library promises whatever the sites do, on random faults. SEED=N plays one seed.
import assert from "node:assert/strict";
import { test } from "node:test";

import { streamSegment } from "../src/worker-responses.js";
import { HOME, SITES, World, contentOf, seeded, watch } from "./world.mjs";

const SEEDS = process.env.SEED ? [Number(process.env.SEED)] : Array.from({ length: 100 }, (_, seed) => seed);
const PLAY_MS = 90_000;

const FAULTS = [
  { isSilent: true },
  { isDead: true },
  { status: 503 },
  { status: 502 },
  { delayMs: 1700 },
  { chunkMs: 400 },
  { hangsHalfway: true },
  { isCut: true },
  { isWrong: true },
  { behind: 5 },
];
const ODDITIES = [
  { status: 404 },
  { ignoresRange: true },
  { text: "<html>Please log in</html>" },
  { report: { fresh: false }, delayMs: 300 },
  { report: { room: false } },
  { status: 403, text: "the session has expired: start from master.m3u8" },
];

const pick = (random, list) => list[Math.floor(random() * list.length)];

/** Spells of faults, each at one site or at all, and for each request or for some. */
function randomFaults(world, random) {
  const spells = Array.from({ length: 1 + random() * 10 }, () => {
    const from = random() * PLAY_MS;
    const how = pick(random, [...FAULTS, ...ODDITIES]);
    return {
      from,
      to: from + random() * 60_000,
      site: pick(random, [...SITES, ""]),
      share: 2 * random(),
      how,
    };
  });
  world.linkMs = pick(random, [0, 0, 0, 150, 300]);
  world.fault = ({ site, at }) => {
    const under = spells.filter((spell) => at > spell.from && at < spell.to && site.startsWith(spell.site));
    return Object.assign({}, ...under.filter(({ share }) => random() < share).map(({ how }) => how));
  };
}

function assertRight({ numbers, segments }) {
  assert.deepEqual(
    numbers,
    [...numbers].sort((a, b) => a - b),
    "an older playlist was shown",
  );
  for (const { number, body } of segments)
    assert.ok(contentOf(number).equals(body), `${number} has wrong bytes`);
}

async function forSeeds(check) {
  for (const seed of SEEDS) {
    await check(seed).catch((error) => {
      throw new Error(`seed ${seed}`, { cause: error });
    });
  }
}

test("no wrong byte, no older playlist, no storm and nothing left running", async () => {
  const met = { badSegments: 0, badPlaylists: 0, renewals: 0, failovers: 0 };
  await forSeeds(async (seed) => {
    const world = new World(seed);
    const folder = await world.run(world.join());
    randomFaults(world, seeded(-seed));
    // When the player asked, and at which place in the log.
    const asked = [];
    const load = (url) => {
      const [loading, own] = [world.client.load(url, { timeoutMs: 10_000 }), world.log.at(-1)];
      asked.push(own);
      return loading;
    };
    assertRight(await world.run(watch(world, folder, PLAY_MS, load)));

    const added = world.log.slice(1).filter((request) => request.kind !== "ping" && !asked.includes(request));
    for (const [first, { at: from }] of added.entries()) {
      for (const [more, { at }] of added.slice(first).entries())
        assert.ok(
          more + 1 <= 8 + (at - from) / 10_000 + 0.1,
          `${more + 1} further requests in ${at - from} ms`,
        );
    }
    for (const site of SITES) {
      const pings = world.requests("ping").filter((ping) => ping.site === site);
      assert.ok(pings.every(({ at }, index) => index === 0 || at - pings[index - 1].at >= 1000));
    }
    await world.run(world.sleep(6000));
    assert.deepEqual([world.pendingTimers, world.log.filter(({ isOpen }) => isOpen)], [0, []]);
    for (const name in met) met[name] += world.client.counts[name];
  });
  if (!process.env.SEED) for (const name in met) assert.ok(met[name] > 0, `no seed met ${name}`);
});

test("a worker's stream never ends well with a wrong byte", () =>
  forSeeds(async (seed) => {
    const world = new World(seed);
    const folder = await world.run(world.join());
    randomFaults(world, seeded(-seed));
    const load = async (url) => {
      if (url.endsWith(".m3u8")) return world.client.load(url, { timeoutMs: 10_000 });
      const response = await streamSegment(world.client, url, { timeoutMs: 10_000 });
      return { status: response.status, body: new Uint8Array(await response.arrayBuffer()) };
    };
    assertRight(await world.run(watch(world, folder, PLAY_MS, load)));
  }));

test("when one site fails in any way, no playlist and segment together take over 4 s", () =>
  forSeeds(async (seed) => {
    const [world, random] = [new World(seed), seeded(-seed)];
    const folder = await world.run(world.join());
    const [from, how] = [5000 + 10_000 * random(), FAULTS[seed % FAULTS.length]];
    world.fault = ({ site, at }) => (site === HOME && at > from ? how : {});
    const seen = await world.run(watch(world, folder, PLAY_MS));
    assertRight(seen);
    assert.ok(seen.longestRoundMs < 4000, `${seen.longestRoundMs} ms with ${JSON.stringify(how)}`);
    assert.ok(seen.segments.length >= 44, `only ${seen.segments.length} segments`);
  }));
