// What a networks_file of a million lines, and the two databases, add to a join at a router and at an edge.
// Each server has one core, and each request comes from a random address, of which the file holds about a tenth.
//
//   make needs-bench
//   node bench/networks.mjs ROUTER_CORE EDGE_CORE LOAD_CORES [ROUNDS]      such as: 0 1 2-5
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { RandomChannel } from "../tests/end_to_end/support/edge.mjs";
import { ipDatabase, ispRecord, manyNetworks } from "../tests/end_to_end/support/ip-database.mjs";
import { configure } from "../tests/end_to_end/support/site.mjs";

const [routerCore, edgeCore, loadCores, rounds = "5"] = process.argv.slice(2);

/** @param {import("../tests/end_to_end/support/cluster.mjs").Node} node @param {string} file */
const proc = (node, file) => readFile(`/proc/${node.child?.process.pid}/${file}`, "utf8");

test("microseconds a join", async (t) => {
  const cluster = await Cluster.start(t, {
    edges: 8,
    init: ["--routers", "1", "--sites", "4"],
    prepare: async (made) => {
      made.routers[0].entry.command.unshift("taskset", "-c", routerCore);
      made.edges[0].entry.command.unshift("taskset", "-c", edgeCore);
      for (const node of [made.routers[0], made.edges[0]])
        await configure(made, node, { trusted_proxies: "127.0.0.1" });
    },
  });
  await RandomChannel.start(cluster);
  const { workspace } = cluster;
  await writeFile(workspace.path("cluster/routes.txt"), manyNetworks(1_000_000));
  const records = Array.from({ length: 25_600 }, (_, i) => [
    `${11 + (i >> 8)}.${i & 255}.0.0/16`,
    ispRecord(64500 + (i % 100), `ISP ${i % 100}`, [i % 60, 0]),
  ]);
  await writeFile(workspace.path("cluster/places.mmdb"), ipDatabase(Object.fromEntries(records)));
  await writeFile(
    workspace.path("random.lua"),
    `local all, at, r = {}, 0, math.random
    init = function() for i = 1, 200000 do all[i] = wrk.format(nil, nil,
      {["X-Forwarded-For"] = r(11, 110) .. "." .. r(0, 255) .. "." .. r(0, 255) .. ".1"}) end end
    request = function() at = at % #all + 1; return all[at] end`,
  );

  const plain = await readFile(cluster.config, "utf8");
  const file = '[sites.site-3]\nexclusive = true\nnetworks_file = "routes.txt"\n';
  const places = [0, 1, 2].map(
    (i) => `[sites.site-${i}]\nlocation = [${20 * i}, 0]\nasns = [${64500 + i}]\n`,
  );
  const databases = 'asn_database = "places.mmdb"\nlocation_database = "places.mmdb"\n';
  const variants = {
    nothing: plain,
    "a million networks": plain + file,
    "and both databases":
      plain.replace(/role = "(edge|router)"\n/g, `$&${databases}`) + file + places.join(""),
  };
  /** @type {Record<string, number[]>} */
  const costs = {};
  for (let round = 0; round < Number(rounds); ++round) {
    for (const [name, text] of Object.entries(variants)) {
      await writeFile(cluster.config, text);
      const began = performance.now();
      await cluster.command("apply");
      (costs[`seconds to apply, ${name}`] ??= []).push((performance.now() - began) / 1000);
      for (const node of [cluster.routers[0], cluster.edges[0]]) {
        const wrk = (/** @type {string} */ time) =>
          workspace
            .start([
              ...[
                "taskset",
                "-c",
                loadCores,
                "wrk",
                "-t2",
                "-c100",
                "-d",
                time,
                "-s",
                workspace.path("random.lua"),
              ],
              cluster.masterUrl("match", node),
            ])
            .finished();
        const cpu = async () => Number((await proc(node, "schedstat")).split(" ")[0]) / 1000;
        // A router paces its redirects until it has seen that nobody follows them.
        await wrk("2s");
        const before = await cpu();
        const output = await wrk("2s");
        const count = Number(output.match(/(\d+) requests in/)?.[1]);
        const refused = Number(output.match(/Non-2xx or 3xx responses: (\d+)/)?.[1] ?? 0);
        (costs[`${node.name}, ${name}`] ??= []).push(((await cpu()) - before) / count);
        if (refused > 0) console.log(`${node.name}, ${name}: ${refused} of ${count} refused`);
      }
      if (round === 0) console.log(name, (await proc(cluster.routers[0], "status")).match(/Vm(HWM|RSS).*/g));
    }
  }
  for (const [name, all] of Object.entries(costs).sort())
    console.log(`${name}: ${all.map((one) => one.toFixed(2)).join(" ")}`);
});
