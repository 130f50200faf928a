// Real players start over, and replay a clip from the archive, after an edge, a shield and an origin have died.
// Then the clip is saved, and played from its folder.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdir, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { each, openPlayers, timeFreezes } from "./support/players.mjs";
import { until } from "./support/process.mjs";
import { FRAME_RATE, testCardCommand } from "./support/test-card.mjs";

const PAST = 100; // Segments of 2 s. The first 32 are sealed.
const TO_COME = 5;
const AD_BREAK = 88;
const KICK_OFF = Math.floor(Date.now() / 1000) - 2 * PAST;
const date = (/** @type {number} */ second) => new Date((KICK_OFF + second) * 1000).toISOString();

/**
 * Encodes the test card at once, and gives a function that publishes one segment of each of its renditions.
 * @param {Cluster} cluster
 */
async function encode(cluster) {
  const folder = cluster.workspace.path("encoded");
  await mkdir(folder);
  const command = testCardCommand("fmp4", folder).filter((word) => word !== "-re");
  command.splice(-1, 0, "-t", `${2 * (PAST + TO_COME)}`);
  await cluster.workspace.start(command).finished();
  const file = (/** @type {string} */ rendition, /** @type {number} */ number) => `${rendition}${number}.m4s`;
  const packager = cluster.packager("match@main.1", {
    listed: 5,
    file,
    tags: (rendition, number, isFirst) => [
      ...(isFirst ? [`#EXT-X-MAP:URI="init_${rendition[1]}.mp4"`] : []),
      ...(number === AD_BREAK ? ["#EXT-X-DISCONTINUITY"] : []),
      `#EXT-X-PROGRAM-DATE-TIME:${date(2 * number)}`,
    ],
  });
  for (const name of ["master.m3u8", ...[0, 1, 2, 3].map((nth) => `init_${nth}.mp4`)])
    await packager.put(name, await readFile(`${folder}/${name}`));
  return (/** @type {number} */ number) =>
    Promise.all(
      ["r0_", "r1_", "r2_", "r3_"].map(async (rendition) =>
        packager.publish(rendition, number, await readFile(`${folder}/${file(rendition, number)}`)),
      ),
    );
}

test("the archive", async (t) => {
  const cluster = await Cluster.start(t, {
    edges: 3,
    prepare: async ({ config }) => {
      const text = await readFile(config, "utf8");
      await writeFile(config, text.replace(/^\[(edge|shield)\]\n/gm, '$&cache_dir = "cache"\n'));
    },
  });
  const [publish, open] = await Promise.all([encode(cluster), openPlayers(t, cluster.workspace, [])]);
  for (let number = 0; number < PAST; number++) await publish(number);
  const edge = cluster.node("edge-1");
  const from = (/** @type {number} */ second) => `${cluster.masterUrl("match", edge)}?start=${date(second)}`;
  const clip = `${from(20)}&end=${date(26)}`;
  await until("a page", async () => (await cluster.metric("tidewave_origin_pages_sealed_total")) > 0);
  await Promise.all(["edge-0", "shield-0", "origin-1"].map((name) => cluster.node(name).kill()));

  /** @param {import("./support/players.mjs").Player} player @param {number} second */
  const assertBeganAt = ({ name, pictures }, second) => {
    const late = pictures[0].frame / FRAME_RATE - second;
    assert.ok(late >= 0 && late < 2, `${name} began ${late} s late`);
  };
  /** @param {import("./support/players.mjs").Player} player @param {number} second */
  const assertEndsAt = async (player, second) => {
    await player.until("end", () => player.ended);
    const early = second - Number(player.pictures.at(-1)?.frame) / FRAME_RATE;
    assert.ok(early > 0 && early < 2, `${player.name} ended ${early} s early`);
    assert.ok(player.pictures.every(({ frame }, index, all) => index === 0 || frame >= all[index - 1].frame));
  };

  await t.test("every player replays a clip", async () => {
    const browsers = /** @type {const} */ (["hls.js", "Shaka", "Chromium"]).map((name) =>
      open.browser(name, clip),
    );
    const mpd = clip.replace("master.m3u8", "manifest.mpd");
    // dash.js looks every 200 ms whether it is past its period, and then pauses. One that looks all the time
    // must end too.
    const lookOften = (/** @type {import("playwright-core").Page} */ page) =>
      page.evaluate(
        "{ const every = setInterval; setInterval = (task, ms) => every(task, ms === 200 ? 1 : ms) } 0",
      );
    browsers.push(
      open.browser("dash.js", mpd),
      open.browser("dash.js", mpd, {}, lookOften),
      open.browser("Shaka", mpd),
    );
    await each(
      [...(await Promise.all(browsers)), open.ffmpeg(clip), open.gstreamer("playbin3", clip)],
      async (player) => {
        await assertEndsAt(player, 26);
        assertBeganAt(player, 20);
      },
    );
  });

  await t.test(
    "players start over, pass an ad break in delta updates, and stop at an end that was to come",
    async () => {
      const [start, end] = [2 * AD_BREAK - 2, 2 * (PAST + TO_COME - 1)];
      const url = `${from(start)}&end=${date(end)}`;
      const browsers = await Promise.all([open.browser("hls.js", url), open.browser("Shaka", url)]);
      const players = [...browsers, open.ffmpeg(url, ["-live_start_index", "0"])];
      await each(players, async (player) => {
        await player.shows("start", () => true);
        assertBeganAt(player, start);
      });
      await each(browsers, ({ page }) => page.evaluate(`document.querySelector("video").playbackRate = 3`));
      for (let number = PAST; number < PAST + TO_COME; number++)
        await Promise.all([publish(number), sleep(1000)]);
      await each(players, (player) => assertEndsAt(player, end));
    },
  );

  await t.test("players scrub through key frames", async () => {
    const url = `${from(20)}&end=${date(120)}`;
    const [hls, shaka] = await Promise.all([open.browser("hls.js", url), open.browser("Shaka", url)]);
    await each([hls, shaka], (player) => player.shows("start", () => true));
    await shaka.page.evaluate(`player.trickPlay(8); document.querySelector("video").currentTime = 40`);
    // As docs/reference/playback.md advises, it is asked for no picture until it is attached.
    await hls.page.evaluate(`window.preview = player.createIFramePlayer();
      player.detachMedia();
      preview.attachMedia(Object.assign(document.querySelector("video"), { autoplay: false }));
      new Promise((resolve) => preview.once(Hls.Events.MEDIA_ATTACHED, () => resolve()))`);
    for (const second of [60, 10, 84]) {
      await hls.page.evaluate(`preview.loadMediaAt(${second + 1})`);
      await hls.until(
        `show second ${second}`,
        () => hls.pictures.at(-1)?.frame === (20 + second) * FRAME_RATE,
      );
    }
    const isKeyFrame = (/** @type {{frame: number}} */ { frame }) => frame % (2 * FRAME_RATE) === 0;
    await shaka.until("show only key frames", () => shaka.pictures.slice(-10).every(isKeyFrame));
    await Promise.all([hls.close(), shaka.close()]);
  });

  await t.test("a ceiling lowers players that have started over", async (t) => {
    const withLibrary = (page) =>
      page.evaluate(
        `import("${edge.url}/assets/tidewave.js").then((module) => void (window.tidewave = module))`,
      );
    const players = await Promise.all([
      open.browser("hls.js", from(0)),
      open.browser("Shaka", from(0)),
      open.browser("hls.js", from(0), {}, withLibrary),
    ]);
    // Or it would load all of the past before the ceiling.
    for (const { page } of [players[0], players[2]])
      await page.evaluate("player.config.maxMaxBufferLength = 10");
    const fetching = new Map(); // The kbit/s of each one's last video segment.
    await each(players, (player) => {
      player.page.on("response", (reply) => {
        const kilobits = Number(reply.headers()["content-length"]) / 250;
        if (reply.url().endsWith(".m4s") && kilobits > 70) fetching.set(player, kilobits);
      });
      return player.until(
        "fetch the top variant",
        () => fetching.get(player) > 800 && player.pictures.length > 10,
      );
    });
    const freezes = timeFreezes(t, { "hls.js": players[0], Shaka: players[1] });
    await cluster.command("ceiling", "site-0", "400k");
    const began = performance.now();
    await each(players, async (player) => {
      await player.until("change down", () => fetching.get(player) < 400);
      t.diagnostic(
        `${player.name.split(" ")[0]} changed down after ${Math.round(performance.now() - began)} ms`,
      );
    });
    t.diagnostic(`longest freezes: ${freezes()}`);
    await Promise.all([
      cluster.command("ceiling", "site-0", "0"),
      ...players.map((player) => player.close()),
    ]);
  });

  const out = cluster.workspace.path("saved");
  const save = (end = 40) =>
    cluster.command("save", "match", "--start", date(20), "--end", `${KICK_OFF + end}`, "--out", out);

  await t.test("no option takes a URL for a path", async () => {
    const url = "s3://archive/final";
    const refusal = /takes a path on this machine, not a URL/;
    await assert.rejects(
      cluster.command("save", "match", "--start", "0", "--end", "1", "--out", url),
      refusal,
    );
    await assert.rejects(cluster.command("entry", "match", "--private-key", url), refusal);
  });

  await t.test("`save` writes plain HLS, and a second try mends what is wrong", async () => {
    await assert.rejects(save(3600), /has not reached --end/);
    assert.match(await save(), /Saved 20 s of match/);
    await assert.rejects(save(), /already has a master.m3u8/);

    await rm(`${out}/master.m3u8`);
    for (const name of await readdir(out))
      if (name.endsWith(".m4s")) await writeFile(`${out}/${name}`, "cut");
    await edge.restart();
    await save();
    assert.ok((await edge.metric("tidewave_cache_disk_hits_total")) > 0, "the restart lost the disk cache");
    await Promise.all(cluster.nodes.map((node) => node.kill()));
    const player = open.ffmpeg(`${out}/master.m3u8`);
    await player.until("end", () => player.ended);
    assert.deepEqual(
      player.pictures.map(({ frame }) => frame),
      Array.from({ length: 20 * FRAME_RATE }, (_, nth) => 20 * FRAME_RATE + nth),
    );
  });
});

test("`save` works at once after `end`", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const tags = (/** @type {string} */ _, /** @type {number} */ number) => [
    `#EXT-X-PROGRAM-DATE-TIME:${date(30 * number)}`,
  ];
  const packager = cluster.packager("match", { duration: 30, target: 30, tags });
  await packager.putMaster({ video: 1000 });
  for (let number = 0; number < 4; number++) await packager.publish("video", number, `${number}`);
  await until("a master", async () => (await fetch(cluster.masterUrl("match"))).ok);
  await cluster.command("end", "match");
  const out = cluster.workspace.path("out");
  assert.match(
    await cluster.command("save", "match", "--start", date(0), "--end", date(300), "--out", out),
    /Saved 120 s/,
  );
});

test("`save` names the other events in its range, and fails", async (t) => {
  const cluster = await Cluster.start(t);
  for (const [run, count] of [5, 3].entries()) {
    const tags = (/** @type {string} */ _, /** @type {number} */ number) => [
      `#EXT-X-PROGRAM-DATE-TIME:${date(200 * run + 30 * number)}`,
    ];
    const packager = cluster.packager(`match@main.${run + 1}`, { duration: 30, target: 30, tags });
    await packager.putMaster({ video: 1000 });
    for (let number = 0; number < count; number++)
      await packager.publish("video", number, `${run}/${number}`);
    await cluster.command("end", "match");
  }
  await sleep(1000);
  await assert.rejects(
    cluster.command(
      "save",
      "match",
      "--start",
      date(0),
      "--end",
      date(300),
      "--out",
      cluster.workspace.path("out"),
    ),
    new RegExp(`Saved 150 s[^]*--start ${KICK_OFF + 200}.000 --end ${KICK_OFF + 290}.000`),
  );
});

test("`save` fails if an event of its range has expired whole", async (t) => {
  const toml = '[channels.match]\nretention = "1s"\nlive_window = "6s"\nrewind_window = "6s"\n';
  const cluster = await Cluster.start(t, { toml, edges: 1 });
  const broadcast = async (/** @type {number} */ run) => {
    const tags = () => [`#EXT-X-PROGRAM-DATE-TIME:${date(100 * run)}`];
    const packager = cluster.packager(`match@main.${run}`, { tags });
    await packager.putMaster({ video: 1000 });
    await packager.publish("video", 0, `${run}`);
    await cluster.command("end", "match");
  };
  const masterGets = (/** @type {number} */ status) =>
    until(`a ${status}`, async () => (await fetch(cluster.masterUrl("match"))).status === status, 120);
  const save = (/** @type {number} */ start) =>
    cluster.command(
      "save",
      "match",
      "--start",
      date(start),
      "--end",
      date(300),
      "--out",
      cluster.workspace.path(`${start}`),
    );
  await broadcast(1);
  await masterGets(200);
  await masterGets(404);
  await broadcast(2);
  await masterGets(200);
  const narrower = new RegExp(`Saved 2 s[^]*has expired.* --start ${KICK_OFF + 102}.000 `);
  await assert.rejects(save(0), narrower);
  assert.match(await save(102), /Saved 2 s/);
  assert.match(await save(150), /Saved 2 s/);
});

test("`save` gets past three silent edges", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const packager = cluster.packager("match@main.1", { tags: () => [`#EXT-X-PROGRAM-DATE-TIME:${date(0)}`] });
  await packager.putMaster({ video: 1000 });
  await packager.publish("video", 0, "goal");
  await cluster.command("end", "match");
  await until("the master", async () => (await fetch(cluster.masterUrl("match"))).ok);
  const silent = createServer((socket) => socket.resume().on("error", () => {}));
  t.after(() => void silent.close());
  await once(silent.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (silent.address());
  const urls = `http://127.0.0.1:${port},`.repeat(3) + new URL(cluster.masterUrl("match")).origin;
  const options = ["--start", date(0), "--end", date(2), "--out", cluster.workspace.path("saved")];
  assert.match(await cluster.command("save", "match", ...options, "--url", urls), /Saved 2 s/);
});

test("`save` has the renditions of its time", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const run = (/** @type {number} */ nth) =>
    cluster.packager(`match@main.${nth + 1}`, {
      file: (rendition, number) => `${rendition}${number}.ts`,
      tags: (_, number) => [`#EXT-X-PROGRAM-DATE-TIME:${date(8 * nth + 2 * number)}`],
    });
  const master = (/** @type {string[]} */ variants) =>
    '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="audio.m3u8"\n' +
    variants
      .map((name, nth) => `#EXT-X-STREAM-INF:BANDWIDTH=${nth + 1}000,AUDIO="a"\n${name}.m3u8\n`)
      .join("");
  const save = async (/** @type {number} */ start, /** @type {number} */ end) => {
    const out = cluster.workspace.path(`from-${start}`);
    await cluster.command("save", "match", "--start", date(start), "--end", date(end), "--out", out);
    const segments = (await readdir(out)).filter((name) => name.endsWith(".ts"));
    return (await Promise.all(segments.map((name) => readFile(`${out}/${name}`, "utf8")))).sort();
  };
  const [first, second] = [run(0), run(1)];
  await first.put("master.m3u8", master(["low", "high"]));
  for (let number = 0; number < 3; number++)
    for (const name of ["low", "high", "audio"]) await first.publish(name, number, `${name} ${number}`);

  await second.put("master.m3u8", master(["low"]));
  for (let number = 0; number < 3; number++)
    for (const name of ["low", "audio"]) await second.publish(name, number, `new ${name} ${number}`);
  await until("the new master", async () => {
    const text = await (await fetch(cluster.masterUrl("match"))).text();
    return text.includes("BANDWIDTH=1000") && !text.includes("BANDWIDTH=2000");
  });
  assert.deepEqual(await save(2, 4), ["audio 1", "high 1", "low 1"]);
});
