// Redirects a second on one core: a router beside nginx with a fixed redirect.
//
//   make needs-bench
//   node bench/router.mjs SERVER_CORE LOAD_CORES      such as: 0 1-6
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { ask } from "../tests/end_to_end/support/edge.mjs";
import { until } from "../tests/end_to_end/support/process.mjs";

const [core, loadCores] = process.argv.slice(2);
const PATH = "/live/match/master.m3u8";
const CLOSE = ["-H", "Connection: close"];

/** @param {number | undefined} pid */
async function cpuSeconds(pid) {
  return Number((await readFile(`/proc/${pid}/schedstat`, "utf8")).split(" ")[0]) / 1e9;
}

test("redirects a second", async (t) => {
  const cluster = await Cluster.start(t, {
    edges: 32,
    init: ["--routers", "2", "--sites", "4", "--tls"],
    prepare: async ({ routers }) => void routers[0].entry.command.unshift("taskset", "-c", core),
  });
  const [router, spare] = cluster.routers;
  const { workspace } = cluster;
  await spare.kill();
  const [port, tlsPort] = [spare.url, `${spare.entry.tls_url}`].map((url) => new URL(url).port);
  await writeFile(
    workspace.path("nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; error_log stderr;
    events { worker_connections 4096; }
    http {
      access_log off; keepalive_requests 100000000;
      ssl_protocols TLSv1.3; ssl_certificate cluster/secrets/https.pem; ssl_certificate_key cluster/secrets/https.key;
      server {
        listen 127.0.0.1:${port} backlog=4096; listen 127.0.0.1:${tlsPort} ssl backlog=4096;
        add_header Access-Control-Allow-Origin *; add_header Cache-Control no-store;
        return 302 http://127.0.0.1:9000$request_uri;
      }
    }`,
  );
  const nginx = workspace.start(["taskset", "-c", core, "nginx", "-p", workspace.folder, "-c", "nginx.conf"]);
  await until("nginx", () => ask(spare.url));

  const servers = [
    { name: "nginx", node: spare, pid: nginx.process.pid },
    { name: "router", node: router, pid: router.child?.process.pid },
  ];
  const loads = [
    { load: "kept connections", secure: false, options: [] },
    { load: "new connections", secure: false, options: CLOSE },
    { load: "new TLS connections", secure: true, options: CLOSE },
  ];
  for (const { load, secure, options } of loads) {
    for (let round = 0; round < 3; ++round) {
      for (const { name, node, pid } of servers) {
        const url = `${secure ? node.entry.tls_url : node.url}${PATH}`;
        const wrk = (/** @type {string} */ time) =>
          workspace
            .start(["taskset", "-c", loadCores, "wrk", "-t6", "-c120", "-d", time, ...options, url])
            .finished();
        // A router paces its redirects until it has seen that nobody follows them.
        if (name === "router") await wrk("2s");
        const before = await cpuSeconds(pid);
        const output = await wrk("3s");
        const [, count] = output.match(/(\d+) requests in/) ?? [];
        const perCpuSecond = Math.round(Number(count) / ((await cpuSeconds(pid)) - before));
        const rate = Math.round(Number(output.match(/Requests\/sec:\s*([\d.]+)/)?.[1]));
        const errors = output.match(/Non-2xx or 3xx responses: (\d+)/)?.[1] ?? 0;
        console.log(`${load}, ${name}: ${rate} a second, ${perCpuSecond} a CPU second, ${errors} refused`);
      }
    }
  }
});
