// The demo plays on through the death of any origin, and of its encoder.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { urlsIn } from "./support/edge.mjs";
import { Operator, printed } from "./support/operator.mjs";
import { until } from "./support/process.mjs";

/** @param {number | undefined} parent */
const childrenOf = (parent) =>
  readFileSync(`/proc/${parent}/task/${parent}/children`, "utf8")
    .trim()
    .split(" ")
    .map((pid) => ({ pid: Number(pid), command: readFileSync(`/proc/${pid}/cmdline`, "utf8") }));

test("the demo plays on when an origin or its encoder is killed", async (t) => {
  const operator = await Operator.begin(t);
  const demo = await operator.up("--demo");
  const [, master] = await printed(demo, /player: +(\S+)/);
  const [url] = urlsIn(await (await fetch(master)).text(), master);

  // The URL stays the same, so a viewer would have played on too.
  async function newest() {
    const playlist = await (await fetch(url)).text();
    assert.doesNotMatch(playlist, /ENDLIST/);
    const first = Number(/MEDIA-SEQUENCE:(\d+)/.exec(playlist)?.[1]);
    return first + playlist.split("#EXTINF").length - 1;
  }
  /** @param {string} word */
  const child = (word) =>
    until(word, () => childrenOf(demo.process.pid).find(({ command }) => command.includes(word)));
  /** @param {string} word */
  async function playsOnWithout(word) {
    process.kill((await child(word)).pid, "SIGKILL");
    const before = await until("a playlist", newest);
    await until(`segments without ${word}`, async () => !demo.running || (await newest()) >= before + 3);
    assert.ok(demo.running, demo.output);
  }
  const run = async () => /@main\.\d+/.exec((await child("ffmpeg")).command)?.[0];

  for (const origin of ["origin-0", "origin-1", "origin-2"]) await playsOnWithout(origin);
  const first = await run();
  await playsOnWithout("ffmpeg");
  assert.notEqual(await run(), first);
  assert.equal(await demo.stop("SIGINT"), 0);
});

test("the demo starts no encoder against an operator's end, until `allow`", async (t) => {
  const operator = await Operator.begin(t);
  const demo = await operator.upWithDemo();
  const encoder = () => childrenOf(demo.process.pid).find(({ command }) => command.startsWith("ffmpeg"));
  const { pid } = await until("the encoder", encoder);
  await operator.run("tidewave end demo");
  await until("the end", async () => /^demo .*ended/m.test(await operator.run("tidewave status")));
  process.kill(pid, "SIGKILL");
  await sleep(2000);
  assert.equal(encoder(), undefined);
  await operator.run("tidewave allow demo");
  await until("a new encoder", encoder);
});
