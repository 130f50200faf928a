// Sends damaged feeds through real packagers and push to one cluster, all at once, and judges what viewers get.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../support/cluster.mjs";
import { TIDEWAVE, until } from "../support/process.mjs";
import {
  DAMAGE_UNTIL,
  FRAME_RATE,
  Uplink,
  broadcast,
  describe,
  makeFilm,
  packagerCommand,
  planOf,
} from "./feed.mjs";
import {
  clipHasWhatWasOnAir,
  dashHasThePictures,
  lengthsFollowTimestamps,
  outline,
  periodsAreWhole,
} from "./judge.mjs";
import { knownIssueOf } from "./known-issues.mjs";
import { Viewer } from "./viewer.mjs";

/** Two segments after the last damage. Viewers must get this far. */
const LAST_PICTURE = (DAMAGE_UNTIL + 6) * FRAME_RATE;
const CLIP_SECONDS = 10;

async function boundSocket() {
  const socket = createSocket("udp4");
  await once(socket.bind(0, "127.0.0.1"), "listening");
  return socket;
}

/**
 * Returns once the packager listens.
 * @param {import("node:test").TestContext} t
 * @param {Cluster} cluster
 * @param {import("./feed.mjs").Plan} plan
 * @param {import("node:dgram").Socket} placeholder Holds a port for the packager.
 */
async function startPackager(t, cluster, plan, placeholder) {
  const uplink = await Uplink.open(t, cluster);
  const { port } = placeholder.address();
  await once(placeholder.close(), "close");
  const where = ["--origins", uplink.urls.join(), "--token-file", "cluster/secrets/ingest.token"];
  const command = [
    TIDEWAVE,
    "push",
    `feed-${plan.seed}@main`,
    ...where,
    "--",
    ...packagerCommand(plan, port),
  ];
  const pushing = cluster.workspace.start(command);
  const socket = `:${port.toString(16).toUpperCase().padStart(4, "0")} 00000000:0000`;
  await until("a packager to listen", async () => (await readFile("/proc/net/udp", "utf8")).includes(socket));
  return { plan, uplink, port, pushing };
}

/**
 * Watches until the broadcast's last judged picture, and gives the faults.
 * @param {Viewer} viewer
 * @param {string} masterUrl
 * @param {boolean} hasDash
 * @param {number[]} aired
 * @param {Promise<unknown>} sent
 */
async function watch(viewer, masterUrl, hasDash, aired, sent) {
  let deadline = Infinity;
  void sent.then(() => (deadline = performance.now() + 15_000));
  await viewer.join(masterUrl, hasDash ? masterUrl.replace("master.m3u8", "manifest.mpd") : undefined);
  /** @param {Map<unknown, import("./viewer.mjs").Content>} files */
  const picturesIn = (files) => [...files.values()].flatMap(({ pictures }) => pictures);
  const hasArrived = () =>
    [viewer.playlists[0], ...(hasDash ? [viewer.dashFiles] : [])].every(
      (files) => Math.max(...picturesIn(files)) >= LAST_PICTURE,
    );
  while (!hasArrived() && performance.now() < deadline) await Promise.all([viewer.reload(), sleep(1000)]);

  const live = [...viewer.playlists[0].values()];
  const faults = [...viewer.playlists.flatMap((each, index) => [...lengthsFollowTimestamps(each, index)])];
  if (!hasArrived()) faults.push("stall: viewers never got the pictures from after the damage");
  if (hasDash) {
    faults.push(...periodsAreWhole(viewer));
    faults.push(...dashHasThePictures(live, new Set(picturesIn(viewer.dashFiles)), LAST_PICTURE));
  }
  // Their middles cover all of the broadcast that is judged.
  for (let from = 0; from + CLIP_SECONDS <= LAST_PICTURE / FRAME_RATE; from += 4) {
    const [start, end] = [aired[0] + from, aired[0] + from + CLIP_SECONDS];
    try {
      const clip = await viewer.clip(`${masterUrl}?start=${start.toFixed(3)}&end=${end.toFixed(3)}`);
      faults.push(...clipHasWhatWasOnAir(live, clip, aired, { start, end }));
    } catch (error) {
      faults.push(`clip: that from ${from} s failed: ${`${error}`.split("\n")[0]}`);
    }
  }
  return [...new Set([...viewer.faults, ...faults])];
}

/** @param {string[]} faults @param {string[]} context */
const expectNone = (faults, context) => assert.ok(faults.length === 0, [...faults, ...context].join("\n"));

/**
 * Makes a subtest of each seed. `t` must allow them to run concurrently.
 * @param {import("node:test").TestContext} t
 * @param {number[]} seeds
 * @returns {Promise<Record<string, number[]>>} The seeds that have shown each known issue. Any other fault fails its subtest.
 */
export async function checkDamagedFeeds(t, seeds, expect = expectNone) {
  const count = seeds.length;
  /** @type {Record<string, number[]>} */
  const shown = {};
  const cluster = await Cluster.start(t, { shields: 1 });
  const film = await makeFilm(cluster.workspace);
  const [sender, ...placeholders] = await Promise.all(Array.from({ length: count + 1 }, boundSocket));
  t.after(() => void sender.close());
  const feeds = await Promise.all(
    placeholders.map((placeholder, index) => startPackager(t, cluster, planOf(seeds[index]), placeholder)),
  );
  await Promise.all(
    feeds.map(({ plan, uplink, port, pushing }, index) =>
      t.test(describe(plan), async () => {
        // Or all packagers would finish their segments at the same instant.
        await sleep((2000 * index) / count);
        /** @type {number[]} */
        const aired = [];
        const sent = Promise.all([
          broadcast(film, plan, (datagram) => sender.send(datagram, port, "127.0.0.1"), aired),
          ...plan.damage.filter(({ kind }) => kind === "cut").map((cut) => uplink.cut(cut)),
        ]);
        const viewer = new Viewer(film);
        const masterUrl = cluster.masterUrl(`feed-${plan.seed}`);
        const all = await watch(viewer, masterUrl, plan.packager !== "ffmpeg MPEG-TS", aired, sent);
        await sent;
        const faults = all.filter((each) => !knownIssueOf(each, plan));
        for (const name of new Set(all.flatMap((each) => knownIssueOf(each, plan) ?? [])))
          (shown[name] ??= []).push(plan.seed);
        const listed = viewer.playlists.map((each, at) => `playlist ${at}: ${outline(each.values())}`);
        expect(faults, [...listed, pushing.output.slice(-600)]);
      }),
    ),
  );
  return shown;
}
