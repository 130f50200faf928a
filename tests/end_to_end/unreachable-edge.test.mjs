// The nodes hear an edge, but the name that viewers are given for it leads nowhere.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

/**
 * The public name of its last edge leads nowhere.
 * @param {import("node:test").TestContext} t @param {number} edges
 */
async function startWithDeadEnd(t, edges) {
  const deadEnd = createServer((connection) => connection.destroy());
  await once(deadEnd.listen(0, "127.0.0.1"), "listening");
  t.after(() => deadEnd.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (deadEnd.address());
  const url = `http://127.0.0.1:${port}`;
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges,
    init: ["--routers", "1"],
    prepare: async ({ config }) => {
      const text = await readFile(config, "utf8");
      await writeFile(config, text.replace(`name = "edge-${edges - 1}"`, `$&\npublic_url = "${url}"`));
    },
  });
  return { cluster, url };
}

test("newcomers are not sent to an edge that they cannot reach", async (t) => {
  const { cluster, url } = await startWithDeadEnd(t, 2);
  await RandomChannel.start(cluster);
  const master = `${cluster.routers[0].url}/live/match/master.m3u8`;
  await until("a redirect", async () => (await ask(master)).headers.location);
  const arrivals = [];
  for (; arrivals.length < 80; await sleep(50))
    arrivals.push(await ask(`${(await ask(master)).headers.location}`).then(Boolean, () => false));
  assert.equal(arrivals.slice(-40).filter((arrived) => !arrived).length, 0);
  assert.match(await cluster.command("status"), new RegExp(`cannot reach ${url}`));
});

test("`status --check` fails when no edge can be reached", async (t) => {
  const { cluster } = await startWithDeadEnd(t, 1);
  await until("the check to fail", () =>
    cluster.command("status", "--check").then(
      () => false,
      (error) => /newcomers may be unable to play/.test(error.message),
    ),
  );
});
