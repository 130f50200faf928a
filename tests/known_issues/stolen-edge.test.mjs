// What the holder of one edge's folder can do to the others.
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { credential, field, small } from "../end_to_end/support/credentials.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { until } from "../end_to_end/support/process.mjs";

test("one edge cannot lower its idle site by reporting for its neighbours", async (t) => {
  const cluster = await Cluster.start(t, { edges: 4 });
  const headers = await credential(cluster, "edge-0", "shield-0");
  const [, id] = (await readFile(cluster.config, "utf8")).match(/^id = "(\w+)"/m) ?? [];
  const ladder = [1, 100].map((bandwidth) => field(1, Buffer.concat([small(1, bandwidth), small(2, 9)])));
  const strained = ["edge-1", "edge-2", "edge-3"].map((edge) =>
    field(
      1,
      Buffer.concat([field(1, edge), field(2, "site-0"), small(3, 1), field(4, Buffer.concat(ladder))]),
    ),
  );
  const body = Buffer.concat([field(1, id), field(2, "edge-0"), field(5, Buffer.concat(strained))]);
  const report = async () => {
    await (await fetch(`${cluster.shields[0].url}/refresh`, { method: "POST", headers, body })).arrayBuffer();
    return cluster.origins.some(({ log }) => /"site": ?"site-0"/.test(log));
  };
  const isLowered = await until("a ceiling", report, 30).catch(() => false);
  expectKnownIssue(t, "stolen-edge-misleads-its-site", isLowered, {
    wanted: (lowered) => !lowered,
    today: (lowered) => lowered,
  });
});
