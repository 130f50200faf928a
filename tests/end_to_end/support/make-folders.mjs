// Has a release write untidy data folders, and keeps them with what it served, for upgrade.test.mjs.
//   TIDEWAVE=ITS_PROGRAM FOLDER=tests/data/untidy-VERSION node tests/end_to_end/support/make-folders.mjs
import { copyFile, cp, mkdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./cluster.mjs";
import { FFMPEG, words } from "./media.mjs";
import { TIDEWAVE } from "./process.mjs";
import { servedAt } from "./served.mjs";

const FOLDER = process.env.FOLDER ?? "";
const SETTINGS = `[channels.paid]
require_entry = true
[channels.parts]
low_latency = true
`;
const SERVED = [
  "restarted/rewind.m3u8",
  "ladder/rewind.m3u8",
  "surround/rewind.m3u8",
  "surround/manifest.mpd",
  "parts/rewind.m3u8",
  "parts/manifest.mpd",
];

/** @param {string} output */
const ffmpeg = (output) => [
  ...FFMPEG,
  ...words(`-re -f lavfi -i testsrc2=size=64x36:rate=10 -re -f lavfi -i sine -c:v libx264 -preset ultrafast
    -b:v 20k -g 20 -sc_threshold 0 -c:a aac -b:a 16k -method PUT ${output}`),
];

/** It is killed each time, and stays live. For 0.3.0 its URL had no number. @param {Cluster} cluster */
async function restartTwice(cluster) {
  for (const start of [1, 2, 3]) {
    const encoder = cluster.workspace.start(
      ffmpeg(`-af volume=${start} -f hls -master_pl_name master.m3u8
        ${cluster.ingestUrl(`restarted@main.${start}`)}/v.m3u8`),
    );
    await sleep(7000);
    await encoder.stop("SIGKILL");
  }
}

/** A lost segment, a playlist that comes again late, a ceiling, and a run with fewer variants. @param {Cluster} cluster */
async function loseUploads(cluster) {
  const first = cluster.packager("ladder@main.1", { listed: 3, file: (name, at) => `${name}${at}.ts` });
  await first.putMaster({ low: 400_000, top: 3_000_000 });
  for (let number = 0; number < 8; number++) {
    await first.publish("low", number, `low ${number}`);
    if (number !== 3) await first.publish("top", number, `top ${number}`).catch(() => {});
    if (number === 5) await first.putPlaylist("low", 1).catch(() => {});
    await sleep(1000);
  }
  await cluster.command("ceiling", "site-0", "5M");
  const second = cluster.packager("ladder@main.2");
  await second.putMaster({ low: 400_000 });
  for (let number = 0; number < 3; number++)
    await second.publish("low", number, `again ${number}`).catch(() => {});
  await sleep(4000);
  await cluster.command("end", "ladder");
}

/** Under push, and killed in the middle of a segment. @param {Cluster} cluster @param {string} channel @param {string} output */
async function pushAndKill(cluster, channel, output) {
  const push = cluster.workspace.start([
    ...[TIDEWAVE, "push", `${channel}@main`, "--config", cluster.config, "--"],
    ...ffmpeg(output),
  ]);
  await sleep(11_500);
  await push.stop("SIGKILL");
  await sleep(4000);
  await cluster.command("end", channel);
}

/** Its packager goes on after the take-down. @param {Cluster} cluster */
async function restrict(cluster) {
  for (const channel of ["gone", "paid"]) {
    await cluster.packager(channel).putMaster({ low: 400_000 });
    await cluster.packager(channel).publish("low", 0, channel);
  }
  await cluster.command("revoke", "paid", "--subject", "banned");
  await cluster.command("take-down", "gone");
  await cluster
    .packager("gone")
    .putPlaylist("low", 1)
    .catch(() => {});
}

test("the folders are written", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    toml: SETTINGS,
    prepare: async ({ config }) => {
      const text = await readFile(config, "utf8");
      await writeFile(config, text.replace(/^\[channels\]\n/m, "$&require_entry = false\n"));
    },
  });
  const dash = "-map 0 -map 1 -f dash -hls_playlist 1 -seg_duration 2 -window_size 5";
  await Promise.all([
    restartTwice(cluster),
    loseUploads(cluster),
    restrict(cluster),
    pushAndKill(cluster, "surround", `-ac 6 -b:a 48k ${dash} {url}/m.mpd`),
    pushAndKill(cluster, "parts", `${dash} -streaming 1 -frag_type duration -frag_duration 0.5 {url}/m.mpd`),
  ]);
  // For long enough to be set aside, by a release that does so.
  await cluster.origins[2].kill();
  await sleep(12_000);
  await cluster.command("revoke", "paid", "--subject", "late");

  await mkdir(`${FOLDER}/served`, { recursive: true });
  for (const path of SERVED) {
    const { text } = await servedAt(`${cluster.edges[0].url}/live/${path}`);
    await writeFile(`${FOLDER}/served/${path.replace("/", "-")}.txt`, `/live/${path}\n${text}`);
  }
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  await copyFile(cluster.config, `${FOLDER}/cluster.toml`);
  await cp(cluster.workspace.path("cluster/secrets"), `${FOLDER}/secrets`, { recursive: true });
  for (const { name, entry } of cluster.origins) {
    await cp(`${entry.data_dir}/objects`, `${FOLDER}/objects`, { recursive: true });
    await copyFile(`${entry.data_dir}/journal`, `${FOLDER}/${name}.journal`);
  }
});
