// Viewers who come from a silent edge have waited 2 s, and have about one more. Costs are compared within one run,
// so that the speed of the machine does not count.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel } from "../end_to_end/support/edge.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";

test("a core that makes 1,800 usual handshakes a second makes 600 with P-384", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, init: ["--tls"] });
  const [edge] = cluster.edges;
  const { playlist } = await (await RandomChannel.start(cluster)).join();
  const url = playlist.replace(edge.url, `${edge.entry.tls_url}`);
  /** @param {string} group */
  const secondsFor = async (group) => {
    const before = await edge.metric("process_cpu_seconds_total");
    const herd = ["--clients", "600", "--requests", "600", "--threads", "4", "--groups", group];
    assert.match(await cluster.workspace.start(["h2load", ...herd, url]).finished(), /600 2xx/);
    return (await edge.metric("process_cpu_seconds_total")) - before;
  };
  const ratios = [];
  while (ratios.length < 5) ratios.push((await secondsFor("P-384")) / (await secondsFor("X25519")));
  expectKnownIssue(t, "failover-handshakes", ratios, {
    wanted: (all) => Math.max(...all) < 3,
    today: (all) => Math.min(...all) < 12,
  });
});
