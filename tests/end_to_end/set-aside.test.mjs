// One origin is lost and set aside, and the other two restart on any disk.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { cp, readFile, rm, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { Packager } from "./support/packager.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

/** @typedef {import("./support/cluster.mjs").Node} Node */

/** @param {Node} origin */
const folderOf = (origin) => origin.entry.data_dir ?? "";

/** @param {Node[]} origins @param {number} value */
async function untilSetAsideIs(origins, value) {
  for (const origin of origins)
    await until(
      `${origin.name} to change the seats`,
      async () => (await origin.metric("tidewave_origin_set_aside")) === value,
    );
}

/** @param {Cluster} cluster @param {Node} origin */
const untilRepaired = (cluster, origin) =>
  until(`${origin.name} to be repaired`, async () => {
    const { nodes } = JSON.parse(await cluster.command("status", "--json"));
    const { state, figures } = nodes.find((/** @type {{name: string}} */ node) => node.name === origin.name);
    return state === "ready" && figures.copies_missing === 0;
  });

test("with one origin lost, the others restart on any disk, and it is taken back", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, toml: '[channels.match]\nlive_window = "1h"\n' });
  const [first, second, lost] = cluster.origins;
  const packager = new Packager(
    async (file, body) => {
      const puts = () =>
        cluster.origins.map(async (origin) =>
          assert.ok((await cluster.put(`match/${file}`, body, origin)).status < 300),
        );
      await until(`${file} to be acknowledged`, () =>
        Promise.any(puts()).then(
          () => true,
          () => false,
        ),
      );
    },
    { listed: 3 },
  );
  await packager.putMaster({ video: 800_000 });
  /** @type {Buffer[]} */
  const sent = [];
  let isLive = true;
  let longest = 0;
  const stream = (async () => {
    for (; isLive; await sleep(100)) {
      const [began, bytes] = [performance.now(), randomBytes(20_000)];
      await packager.publish("video", sent.length, bytes);
      sent.push(bytes);
      longest = Math.max(longest, performance.now() - began);
    }
  })();
  t.after(() => (isLive = false));
  const publishMore = async () => {
    const goal = sent.length + 5;
    await until("new segments", () => sent.length >= goal);
  };
  await publishMore();
  const session = await Session.join(cluster.masterUrl("match"));
  const old = cluster.workspace.path("old");
  first.pause();
  await cp(folderOf(first), old, { recursive: true });
  first.resume();

  await lost.kill();
  await untilSetAsideIs([first, second], 1);
  assert.match(await cluster.command("status", "--check"), new RegExp(`${lost.name} is set aside`));

  /** @type {[string, Node, (folder: string) => Promise<unknown>][]} */
  const restarts = [
    ["its own", first, async () => {}],
    ["an empty", second, (folder) => rm(folder, { recursive: true })],
    [
      "an old",
      first,
      (folder) => rm(folder, { recursive: true }).then(() => cp(old, folder, { recursive: true })),
    ],
    [
      "a corrupt",
      second,
      async (folder) => {
        const journal = await readFile(`${folder}/journal`);
        await writeFile(`${folder}/journal`, journal.fill(0, journal.length >> 2, journal.length >> 1));
      },
    ],
  ];
  for (const [disk, origin, spoil] of restarts) {
    longest = 0;
    await origin.kill();
    await spoil(folderOf(origin));
    origin.start();
    await publishMore();
    t.diagnostic(`On ${disk} disk, a segment waited up to ${Math.round(longest)} ms.`);
    await untilRepaired(cluster, origin);
  }
  assert.match(await cluster.command("restart", first.name), /Publishing will pause/);

  lost.start();
  await untilSetAsideIs(cluster.origins, 0);
  await untilRepaired(cluster, lost);
  await first.kill();
  await publishMore();
  isLive = false;
  await stream;

  await Promise.all([...cluster.shields, ...cluster.edges].map((node) => node.restart()));
  await session.watchUntil("every segment", (rendition) => rendition.entries.length >= sent.length);
  const [video] = session.variants;
  assert.deepEqual(
    video.entries.map((entry) => entry.bytes),
    sent,
  );
  assert.deepEqual(video.discontinuities, []);
});

test("an origin that fails beside one that is set aside is named, and can be replaced", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    prepare: async ({ config }) =>
      writeFile(
        config,
        (await readFile(config, "utf8")).replace("\n[origin]\n", '$&set_aside_after = "1s"\n'),
      ),
  });
  const [first, second, lost] = cluster.origins;
  await cluster.packager("match").publish("video", 0, randomBytes(1000));
  lost.pause();
  await untilSetAsideIs([first, second], 1);
  await second.kill();
  lost.resume();
  await until("the status to name the origin that is needed", async () =>
    (await cluster.command("status")).includes(`needs ${second.name}, as ${lost.name} is set aside`),
  );
  await assert.rejects(cluster.command("status", "--check"));

  const replacing = cluster.command("replace-origin", second.name);
  await until("the new folder in cluster.toml", async () =>
    (await readFile(cluster.config, "utf8")).includes(`${second.name}-`),
  );
  second.start();
  await replacing;
  await untilSetAsideIs([first, lost], 0);
  await Promise.all([first.ready(), lost.ready()]);
  await cluster.packager("match").publish("video", 1, randomBytes(1000));
});
