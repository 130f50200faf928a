// What the session log adds to an edge's cheapest request, a playlist's reload, on one core with 1,000 sessions.
//
//   make needs-bench
//   node bench/session-log.mjs EDGE_CORE LOAD_CORES off|on...      such as: 0 1-4 off on
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { RandomChannel, ask, urlsIn } from "../tests/end_to_end/support/edge.mjs";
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
    /** @type {string[]} */
    const paths = [];
    const master = cluster.masterUrl("match");
    // An edge lets one address start only so many sessions a second.
    const join = async (/** @type {number} */ viewer) => {
      const { text } = await ask(master, { localAddress: `127.9.${viewer >> 7}.${1 + (viewer & 127)}` });
      return new URL(urlsIn(text, master)[0]).pathname;
    };
    while (paths.length < 1000)
      paths.push(...(await Promise.all(Array.from({ length: 20 }, (_, i) => join(paths.length + i)))));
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
