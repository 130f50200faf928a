// An order takes effect once at most, and not after its command has given up.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask } from "./support/edge.mjs";
import { Operator } from "./support/operator.mjs";

/**
 * Runs a command whose orders for one node are kept from it, and gives a function that delivers the first.
 * @param {import("node:test").TestContext} t @param {Cluster} cluster
 * @param {import("./support/cluster.mjs").Node} node @param {string} line @param {number} code
 */
async function withhold(t, cluster, node, line, code) {
  const admin = node.entry.admin_url;
  /** @type {{method: string, headers: Record<string, string>, body: string} | undefined} */
  let order;
  const relay = createServer(async (request, response) => {
    if (request.method === "GET") return void response.end((await ask(admin + request.url)).text);
    let body = "";
    for await (const chunk of request) body += chunk;
    order ??= { method: "POST", headers: { Authorization: request.headers.authorization ?? "" }, body };
    response.writeHead(503).end();
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  t.after(() => relay.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (relay.address());
  const operator = new Operator(cluster.workspace, "cluster");
  const text = await readFile(cluster.config, "utf8");
  await writeFile(
    operator.path("relayed.toml"),
    text.replace(`admin_port = ${new URL(admin).port}\n`, `admin_port = ${port}\n`),
  );
  await operator.run(`tidewave ${line} --config relayed.toml`, code);
  return async () => (await fetch(`${admin}/command`, order ?? assert.fail("no order came"))).status;
}

test("a take-down that reaches the first origin after `allow` leaves the next event", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const deliver = await withhold(t, cluster, cluster.origins[0], "take-down match", 0);
  // Another origin takes this one too, so only the ledger can tell that it came later.
  await withhold(t, cluster, cluster.origins[0], "allow match", 0);
  const { segment } = await (await RandomChannel.start(cluster)).join();
  assert.notEqual(await deliver(), 200);
  assert.equal((await ask(segment)).status, 200);
});

test("a drain that arrives after the undrain that followed it is refused", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2 });
  const deliver = await withhold(t, cluster, cluster.edges[0], "drain edge-0", 1);
  await cluster.command("undrain", "edge-0");
  assert.equal(await deliver(), 412);
  assert.equal(await cluster.metric("tidewave_edge_draining"), 0);
});

test("orders that are given at the same time all take effect", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  await Promise.all(Array.from({ length: 8 }, (_, n) => cluster.command("take-down", `channel-${n}`)));
});
