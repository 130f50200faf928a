// Viewers who come from a silent edge have waited 2 s, and have about one more.
import assert from "node:assert/strict";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel } from "../end_to_end/support/edge.mjs";
import { knownIssue } from "../end_to_end/support/known_issue.mjs";

knownIssue("failover-handshakes", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, init: ["--tls"] });
  const [edge] = cluster.edges;
  const { playlist } = await (await RandomChannel.start(cluster)).join();
  const herd = ["--clients", "600", "--requests", "600", "--threads", "4", "--groups", "P-384"];
  const before = await edge.metric("process_cpu_seconds_total");
  const url = playlist.replace(edge.url, `${edge.entry.tls_url}`);
  const report = await cluster.workspace.start(["h2load", ...herd, url]).finished();
  if (!report.includes("600 2xx")) throw new Error(report);

  const used = (await edge.metric("process_cpu_seconds_total")) - before;
  assert.ok(used < 1, `the handshakes of 600 viewers take ${used.toFixed(1)} s of a core`);
});
