// What only real processes and files can show about origins. The simulator and scenarios/origin-* do the rest.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { Packager } from "./support/packager.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

/**
 * Tries the origins in turn until one acknowledges.
 * @param {Cluster} cluster
 * @param {string} path
 * @param {string | Uint8Array} body
 */
async function upload(cluster, path, body) {
  await until(`${path} to be acknowledged`, async () => {
    for (const origin of cluster.origins) {
      const reply = await cluster.put(`match/${path}`, body, origin).catch(() => undefined);
      if (reply && reply.status < 300) return true;
    }
    return false;
  });
}

test("no acknowledged segment is lost when origins are killed at any step of a publish", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, toml: '[channels.match]\nlive_window = "1h"\n' });
  const packager = new Packager((file, body) => upload(cluster, file, body), { listed: 3 });
  await packager.putMaster({ video: 800_000 });

  let killing = true;
  const killer = (async () => {
    for (let round = 0; round < 15; round++) {
      await sleep(400 + 7 * round);
      const victims = round % 5 === 4 ? cluster.origins : [cluster.origins[round % 3]];
      await Promise.all(victims.map((origin) => origin.restart()));
    }
  })().finally(() => (killing = false));

  const sent = [];
  for (let number = 0; killing && number < 1500; number++) {
    sent.push(randomBytes(20_000));
    await packager.publish("video", number, sent[number]);
  }
  await killer;

  await Promise.all([...cluster.shields, ...cluster.edges].map((node) => node.restart()));
  await cluster.origins[0].kill();
  const session = await Session.join(cluster.masterUrl("match"));
  await session.watchUntil("every segment", (rendition) => rendition.entries.length >= sent.length);
  const [video] = session.variants;
  assert.deepEqual(
    video.entries.map((entry) => entry.bytes),
    sent,
  );
  assert.deepEqual(video.discontinuities, []);
});

test("an origin refuses another cluster's folder, and leaves it untouched", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  await upload(cluster, "0.ts", "a segment");
  await Promise.all(cluster.nodes.map((node) => node.kill()));
  const [origin] = cluster.origins;
  const folder = origin.entry.data_dir ?? "";
  const contents = async () => [await readdir(folder), await readFile(`${folder}/journal`)];
  const before = await contents();

  await writeFile(
    cluster.config,
    (await readFile(cluster.config, "utf8")).replace(/^id = .*$/m, 'id = "another"'),
  );
  origin.start();
  assert.equal(await origin.child?.ended, 1);
  assert.match(origin.log, /belongs to cluster/);
  assert.deepEqual(await contents(), before);
});
