// The file gives a shield a port that waits for a restart, and a caller is reloaded without `tidewave reload`.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { printed } from "../end_to_end/support/operator.mjs";
import { until } from "../end_to_end/support/process.mjs";

test("an edge stays with a running shield whose port was edited", async (t) => {
  let calls = 0;
  const deadEnd = createServer((connection) => {
    ++calls;
    connection.destroy();
  });
  await once(deadEnd.listen(0, "127.0.0.1"), "listening");
  t.after(() => deadEnd.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (deadEnd.address());
  const cluster = await Cluster.start(t, { shields: 1 });
  const [edge] = cluster.edges;
  const text = await readFile(cluster.config, "utf8");
  await writeFile(cluster.config, text.replace(/(name = "shield-0"[^]*?\nport = )\d+/, `$1${port}`));
  edge.child?.process.kill("SIGHUP");
  await printed(edge.child, /reloaded|reload failed/);
  const lostItsShield = async () => calls > 0 && !(await edge.isReady());
  const isCutOff = await until("the edge to lose its shield", lostItsShield, 30).catch(() => false);
  assert.ok(edge.child?.running);
  expectKnownIssue(t, "port-edited-while-running", isCutOff, {
    wanted: (lost) => !lost,
    today: (lost) => lost,
  });

  await writeFile(cluster.config, text);
  edge.child.process.kill("SIGHUP");
  await until("the edge to return to the old port", () => edge.isReady());
});
