// Commands ask the nodes that a change would harm, before they change any.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { editAndReload } from "./support/edge.mjs";
import { Operator } from "./support/operator.mjs";

test("reload changes no node if one would refuse its files, unless given --partly", async (t) => {
  const cluster = await Cluster.start(t);
  const operator = new Operator(cluster.workspace, "cluster");
  const revisions = () =>
    Promise.all(
      cluster.nodes.map(
        async ({ entry }) => (await (await fetch(`${entry.admin_url}/status`)).json()).revision,
      ),
    );
  const before = await revisions();
  const text = await readFile(cluster.config, "utf8");
  for (const line of ['country_database = "missing.mmdb"', "access_log = true"]) {
    await writeFile(cluster.config, text.replace("[edge]\n", `[edge]\n${line}\n`));
    const refusal = await operator.run("tidewave reload", 1);
    await operator.run("tidewave drain shield-0", 1);
    assert.deepEqual(await revisions(), before);
    assert.match(refusal, /no node was reloaded\. edge-0: .*(missing\.mmdb|access_log)/);
  }
  await operator.run("tidewave reload --partly", 1);
  assert.equal((await revisions()).filter((revision) => revision === before[0]).length, 1);
});

test("the only shield that an edge reaches is not taken away", async (t) => {
  const cluster = await Cluster.start(t);
  const operator = new Operator(cluster.workspace, "cluster");
  const deadEnd = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => deadEnd.close());
  await once(deadEnd, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (deadEnd.address());
  // At the same host, callers would fall back on the former port.
  await editAndReload(cluster, "cluster.toml", (text) =>
    text.replace('name = "shield-1"\n', `$&advertise = "localhost:${port}"\n`),
  );
  for (const command of ["drain", "remove", "restart"]) {
    // On a busy machine shield-1 can be unready for a moment, which is a reason to refuse too.
    assert.match(
      await operator.run(`tidewave ${command} shield-0`, 1),
      /edge-0 can reach no ready shield but shield-0|no other shield is ready/,
    );
  }
  await cluster.shields[0].ready();
  await operator.run("tidewave drain shield-1");
});
