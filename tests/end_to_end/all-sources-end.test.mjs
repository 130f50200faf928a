// With several `sources`, an event ends once each that has sent has ended. Each is an ffmpeg under push.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { FFMPEG, makeClip, words } from "./support/media.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

// Twice what an end marker that counts may take.
const LONGER_THAN_AN_END = 8000;

test("a channel with a main and a backup source", { concurrency: true }, async (t) => {
  const channels = ["together", "late", "early", "alone", "dead-backup", "dead-main", "finished"];
  const toml = channels.map((name) => `[channels.${name}]\nsources = ["main", "backup"]\n`).join("");
  const cluster = await Cluster.start(t, { shields: 1, toml });
  const clip = await makeClip(cluster.workspace, 200);

  /** @param {string} channel @param {string} source */
  async function start(channel, source, seconds = 200) {
    const options = `-re -t ${seconds} -i ${clip} -map 0:v:0 -map 0:a:0 -c copy -f hls -master_pl_name master.m3u8 {url}/v.m3u8`;
    const command = [TIDEWAVE, "push", `${channel}@${source}`, "--config", cluster.config, "--"];
    const pushing = cluster.workspace.start([...command, ...FFMPEG, ...words(options)]);
    const label = `channel="${channel}",source="${source}"`;
    await until(`${source} to send`, () => cluster.metric("tidewave_origin_source_state", label));
    return pushing;
  }

  /** @param {string} channel */
  async function startBoth(channel) {
    const main = await start(channel, "main");
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchMore(2);
    const backup = await start(channel, "backup");
    await session.watchMore(1);
    return { main, backup, session };
  }

  /** @param {import("./support/process.mjs").Child} pushing */
  const end = async (pushing) => assert.equal(await pushing.stop("SIGTERM"), 0, pushing.output);

  /** @param {Session} session */
  async function assertStaysLive({ variants: [variant] }) {
    await sleep(LONGER_THAN_AN_END);
    await variant.reload();
    assert.ok(!variant.ended, "the event has ended");
  }

  await Promise.all([
    t.test("ends when both end together", async () => {
      const { main, backup, session } = await startBoth("together");
      await Promise.all([end(main), end(backup)]);
      await session.watchToEnd();
    }),
    t.test("goes on with a backup that began late, and ends with it", async () => {
      const { main, backup, session } = await startBoth("late");
      await end(main);
      await session.watchUntil("the backup", ({ discontinuities }) => discontinuities.length > 0);
      await session.watchMore(3);
      await end(backup);
      await session.watchToEnd();
    }),
    t.test("ends with the main if the backup has ended before", async () => {
      const { main, backup, session } = await startBoth("early");
      await end(backup);
      await session.watchMore(5);
      await end(main);
      await session.watchToEnd();
    }),
    t.test("does not wait for a backup that has never sent", async () => {
      const main = await start("alone", "main");
      const session = await Session.join(cluster.masterUrl("alone"));
      await session.watchMore(2);
      await end(main);
      await session.watchToEnd();
    }),
    t.test("waits for the operator if the backup has died", async () => {
      const { main, backup, session } = await startBoth("dead-backup");
      await backup.stop("SIGKILL");
      await session.watchMore(2);
      await end(main);
      await assertStaysLive(session);
      await cluster.command("end", "dead-backup");
      await session.watchToEnd();
    }),
    t.test("outlasts a finished backup while the main is away for 40 s, and ends with the main", async () => {
      const main = await start("finished", "main");
      const session = await Session.join(cluster.masterUrl("finished"));
      await main.stop("SIGKILL");
      await Promise.all([(await start("finished", "backup", 20)).finished(), sleep(32_000)]);
      await assertStaysLive(session);
      await (await start("finished", "main", 6)).finished();
      await session.watchToEnd();
    }),
    t.test("outlasts the backup's end while the main is dead, and ends with its restart", async () => {
      const { main, backup, session } = await startBoth("dead-main");
      await main.stop("SIGKILL");
      await session.watchUntil("the backup", ({ discontinuities }) => discontinuities.length > 0);
      await end(backup);
      await assertStaysLive(session);
      const restarted = await start("dead-main", "main");
      await session.watchMore(3);
      await end(restarted);
      await session.watchToEnd();
    }),
  ]);
});
