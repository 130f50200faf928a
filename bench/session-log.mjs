// What the session log adds to an edge's cheapest request, a playlist's reload, on one core with 5,000 sessions.
//
//   make needs-bench
//   node bench/session-log.mjs EDGE_CORE LOAD_CORES off|on...      such as: 0 1-4 off on
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { RandomChannel, listed } from "../tests/end_to_end/support/edge.mjs";
import { configure } from "../tests/end_to_end/support/site.mjs";

const [core, loadCores, ...modes] = process.argv.slice(2);

for (const mode of modes) {
  test(mode, async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 1 },
      prepare: async (made) => {
        made.edges[0].entry.command.unshift("taskset", "-c", core);
        if (mode === "on") await configure(made, made.edges[0], { session_log: "sessions.jsonl" });
      },
    });
    await RandomChannel.start(cluster);
    const { workspace, edges } = cluster;
    const paths = [];
    while (paths.length < 5000) paths.push(new URL((await listed(cluster.masterUrl("match")))[0]).pathname);
    await writeFile(
      workspace.path("sessions.lua"),
      `local all, at = {"${paths.join('","')}"}, 0
      init = function() for i = 1, #all do all[i] = wrk.format(nil, all[i],
        {["User-Agent"] = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 Chrome/120.0.0.0",
         ["CMCD-Session"] = 'cid="match",sid="6e2fb550-c457-11e9-bb97-0800200c9a66"'}) end end
      request = function() at = at % #all + 1; return all[at] end`,
    );
    const cpu = async () =>
      Number((await readFile(`/proc/${edges[0].child?.process.pid}/schedstat`, "utf8")).split(" ")[0]) / 1000;
    const wrk = ["wrk", "-t2", "-c1000", "-d2s", "-s", workspace.path("sessions.lua"), edges[0].url];
    const costs = [];
    while (costs.length < 3) {
      const before = await cpu();
      const output = await workspace.start(["taskset", "-c", loadCores, ...wrk]).finished();
      if (output.includes("Non-2xx")) throw new Error(output);
      costs.push((((await cpu()) - before) / Number(output.match(/(\d+) requests in/)?.[1])).toFixed(2));
    }
    console.log(`${mode}: ${costs.join(" ")} microseconds a request`);
  });
}
