// What `tidewave push` adds to a direct push: delay, processor time and memory.
//
//   node bench/push.mjs [SCALE] [SEGMENTS]
//
// Three copies of one packager take turns: to one origin, to all three, and through push. Each sends the standard
// ladder, times SCALE. A delay runs from when the top rendition's segment is ready until an edge lists it.
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { TIDEWAVE } from "../tests/end_to_end/support/process.mjs";
import { Session, download } from "../tests/end_to_end/support/viewer.mjs";

const LADDER = [0.4e6, 0.8e6, 1.6e6, 3e6, 5e6, 8e6];
const PERIOD = 2000;
const WARM_UP = 5;
const agent = new Agent({ keepAlive: true });

/** @param {string} url @param {string | Buffer} body */
function put(url, body) {
  const options = { method: "PUT", agent, headers: { Authorization: `Bearer ${process.env.TOKEN}` } };
  return new Promise((done) => request(url, options, (reply) => reply.resume().on("end", done)).end(body));
}

/** @param {number} start @param {string[]} folders */
async function pack(start, folders) {
  const variants = LADDER.map((rate) => `#EXT-X-STREAM-INF:BANDWIDTH=${rate}\n${rate}.m3u8\n`);
  for (const folder of folders) await put(`${folder}/master.m3u8`, `#EXTM3U\n${variants.join("")}`);
  for (let number = 0; ; ++number) {
    const bodies = LADDER.map((rate) => randomBytes((Number(process.env.SCALE) * rate * PERIOD) / 8000));
    await sleep(start + number * PERIOD - Date.now());
    const head = `#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${number}\n#EXTINF:2,\n`;
    for (const [index, rate] of LADDER.entries()) {
      const name = `${rate}-${number}.ts`;
      for (const folder of folders)
        put(`${folder}/${name}`, bodies[index]).then(() => put(`${folder}/${rate}.m3u8`, head + name));
    }
  }
}

/** @param {Cluster} cluster @param {string} channel @param {number} start @param {number} count */
async function delays(cluster, channel, start, count) {
  const { url } = (await Session.join(cluster.masterUrl(channel))).variants[LADDER.length - 1];
  const all = [];
  for (let number = WARM_UP; number < WARM_UP + count; ++number) {
    await sleep(start + number * PERIOD - 200 - Date.now());
    await download(`${url}?_HLS_msn=${number}`);
    all.push(Date.now() - start - number * PERIOD);
  }
  all.sort((a, b) => a - b);
  console.log(
    `${channel}: median ${all[count >> 1]} ms, p90 ${all[Math.floor(0.9 * count)]}, most ${all.at(-1)}`,
  );
}

const [first = "1", second = "30", ...folders] = process.argv.slice(2);
if (first === "pack") await pack(Number(second), folders);

test(`${second} segments at ${first} of full size`, async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const start = Date.now() + PERIOD;
  const starts = { one: start, three: start + 666, push: start + 1333 };
  const env = { TOKEN: cluster.token, SCALE: first };
  const packager = (/** @type {number} */ at) => [process.execPath, process.argv[1], "pack", `${at}`];
  const direct = (/** @type {string} */ channel) =>
    cluster.origins.map(({ url }) => `${url}/ingest/${channel}@main.1`);
  cluster.workspace.start([...packager(starts.one), direct("one")[0]], env);
  cluster.workspace.start([...packager(starts.three), ...direct("three")], env);
  const push = [TIDEWAVE, "push", "push@main", "--config", cluster.config, "--"];
  const { pid } = cluster.workspace.start([...push, ...packager(starts.push), "{url}"], env).process;

  await Promise.all(
    Object.entries(starts).map(([channel, at]) => delays(cluster, channel, at, Number(second))),
  );
  const busy = parseInt(readFileSync(`/proc/${pid}/schedstat`, "utf8")) / 1e6 / (Date.now() - start + PERIOD);
  const peak = Number(/VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1]) / 1024;
  console.log(`push itself: ${(100 * busy).toFixed(2)}% of a core, ${peak.toFixed(0)} MiB at most`);
});
