// A change reaches everything that it concerns, or nothing.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, rename, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { editAndReload } from "./support/edge.mjs";
import { Operator, printed } from "./support/operator.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";

/** Gives the port. @param {import("node:test").TestContext} t @param {(socket: import("node:net").Socket) => void} take */
async function listen(t, take) {
  const server = createServer((socket) => take(socket.unref().on("error", () => {}))).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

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
  const port = await listen(t, (socket) => socket.destroy());
  // At the same host, callers would fall back on the former port.
  await editAndReload(cluster, "cluster.toml", (text) =>
    text.replace('name = "shield-1"\n', `$&advertise = "localhost:${port}"\n`),
  );
  for (const command of ["drain", "remove", "restart"]) {
    // On a busy machine shield-1 can be unready for a moment, which is a reason to refuse too.
    const refuse = () => operator.run(`tidewave ${command} shield-0`, 1);
    let refusal = await refuse();
    for (let tries = 1; tries < 20 && /no other shield is ready/.test(refusal); ++tries) {
      await cluster.shields[1].ready();
      refusal = await refuse();
    }
    assert.match(refusal, /edge-0 can reach no ready shield but shield-0/);
  }
  // The operator now calls a port at which shield-0 does not answer.
  const text = await readFile(cluster.config, "utf8");
  const admin = new URL(cluster.shields[0].entry.admin_url).port;
  await writeFile(cluster.config, text.replace(`admin_port = ${admin}\n`, `admin_port = ${port}\n`));
  assert.match(
    await operator.run("tidewave drain shield-0", 1),
    /edge-0 can reach no ready shield but shield-0/,
  );
  await writeFile(cluster.config, text);
  await cluster.shields[0].ready();
  await operator.run("tidewave drain shield-1");
});

test("a running push follows an origin to its new address", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const operator = new Operator(cluster.workspace, "cluster");
  const encoder = ["sh", "-c", "echo $0; exec sleep 600", "{url}"];
  const push = [TIDEWAVE, "push", "match@main", "--config", cluster.config, "--", ...encoder];
  const pushing = cluster.workspace.start(push);
  const [, url] = await printed(pushing, /(http\S+)\n/);
  let received = "";
  const port = await listen(t, (socket) => socket.on("data", (bytes) => (received += bytes)));
  const text = await readFile(cluster.config, "utf8");
  const moved = text.replace(`\nport = ${new URL(cluster.origins[2].url).port}\n`, `\nport = ${port}\n`);
  await writeFile(operator.path("draft"), moved);
  await rename(operator.path("draft"), cluster.config);
  await printed(pushing, /has moved to/);
  await fetch(`${url}/0.ts`, { method: "PUT", body: "segment" });
  await fetch(`${url}/v.m3u8`, {
    method: "PUT",
    body: "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n",
  });
  await until("an upload at the new address", () => received.includes("PUT /ingest/match@main."), 30);
});
