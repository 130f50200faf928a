import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { RandomChannel, ask } from "../end_to_end/support/edge.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { Packager } from "../end_to_end/support/packager.mjs";
import { until } from "../end_to_end/support/process.mjs";

test("an end marker takes under 4 s with a `delta` of 1 s", async (t) => {
  const cluster = await Cluster.start(t, { toml: '[channels.match]\ndelta = "1s"\n' });
  const { playlist } = await (await RandomChannel.start(cluster, "match", 1)).join();
  const ending = new Packager((file, body) => cluster.put(`match/${file}`, `${body}#EXT-X-ENDLIST\n`));
  await ending.putPlaylist("low", 0);
  const began = performance.now();
  await until("the end", async () => (await ask(playlist)).text.includes("#EXT-X-ENDLIST"));
  expectKnownIssue(t, "long-delta", performance.now() - began, {
    wanted: (ms) => ms < 4000,
    today: (ms) => ms < 7000,
  });
});
