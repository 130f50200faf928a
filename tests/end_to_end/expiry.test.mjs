// Takes over a minute, nearly all of it idle, because an origin deletes no file that is younger.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdir } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { until } from "./support/process.mjs";
import { Session, download } from "./support/viewer.mjs";

const SHORT_LIVED = '[channels.match]\nretention = "1s"\nlive_window = "6s"\nrewind_window = "0s"\n';

test("every origin frees the space of expired segments, and keeps those that are listed", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, toml: SHORT_LIVED });
  const sent = Array.from({ length: 10 }, () => randomBytes(1000));
  const packager = cluster.packager("match");
  await packager.putMaster({ video: 4000 });
  for (const [number, bytes] of sent.entries()) await packager.putSegment("video", number, bytes);
  await packager.putPlaylist("video", 0);
  const early = await Session.join(cluster.masterUrl("match"));
  await early.watchMore(1);
  await packager.putPlaylist("video", sent.length - 1);

  const files = (/** @type {import("./support/cluster.mjs").Node} */ origin) =>
    readdir(`${origin.entry.data_dir}/objects`);
  const allHold = async (/** @type {number} */ count) =>
    (await Promise.all(cluster.origins.map(files))).every((names) => names.length === count);
  await until("full copies", () => allHold(sent.length));
  await until("the files to be deleted", () => allHold(3), 240);

  await assert.rejects(download(early.variants[0].entries[0].url), /no such segment/);
  await Promise.all([...cluster.shields, ...cluster.edges].map((node) => node.restart()));
  const late = await Session.join(cluster.masterUrl("match"));
  await late.watchMore(3);
  assert.deepEqual(
    late.variants[0].entries.map((entry) => entry.bytes),
    sent.slice(-3),
  );
});
