// What a real deployment brings: IPv6, chosen ports, a neighbour's cluster, and a wrong clock.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { Operator } from "./support/operator.mjs";
import { TIDEWAVE, Workspace, freePorts, until } from "./support/process.mjs";

const hasIpv6 = (await readFile("/proc/net/if_inet6", "utf8").catch(() => "")).includes(" lo\n");
const sanitized = Boolean(process.env.ASAN_OPTIONS);

/**
 * One host, ::1, with every role.
 * @param {Operator} operator
 */
async function initOnIpv6(operator) {
  const base = await freePorts();
  const [port, tlsPort] = [base + 80, base + 43];
  await writeFile(
    operator.path("hosts.toml"),
    `base_port = ${base}\ntls = true\n[[hosts]]\nnames = "::1"\norigins = 3\nshields = 1\nedges = 1\n` +
      `viewer_port = ${port}\nviewer_tls_port = ${tlsPort}\n[edge]\nloops = 2\n`,
  );
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  return { port, tlsPort, config: "--config fleet/hosts/::1/cluster.toml" };
}

test(
  "a hosts file of IPv6 addresses runs, with viewers on the ports that it names",
  { skip: !hasIpv6 && "no IPv6" },
  async (t) => {
    const operator = await Operator.begin(t);
    const { port, tlsPort, config } = await initOnIpv6(operator);
    await operator.up(config);
    await until(
      "a healthy fleet",
      async () => (await operator.status("--config fleet/cluster.toml")).problems.length === 0,
    );
    for (const url of [`http://[::1]:${port}`, `https://[::1]:${tlsPort}`])
      assert.equal((await ask(`${url}/watch/match`, { rejectUnauthorized: false })).status, 200);

    await operator.run("tidewave add edge --config fleet/cluster.toml --host 2001:db8::7");
    const file = operator.path("fleet/cluster.toml");
    const text = await readFile(file, "utf8");
    assert.match(text, RegExp(`"2001:db8::7"[^[]*\\bport = ${port}\\b[^[]*tls_port = ${tlsPort}`));
    await writeFile(file, text.replaceAll(/listen = "::1?"/g, 'listen = "0.0.0.0"'));
    assert.match(
      await operator.run(`tidewave check --config ${file}`, 1),
      /called at ::1 but listens on 0\.0\.0\.0/,
    );
  },
);

test(
  "a node whose clock is two days behind works under mutual TLS, and status names it",
  { skip: (!hasIpv6 && "no IPv6") || (sanitized && "a sanitizer must be loaded first") },
  async (t) => {
    const operator = await Operator.begin(t);
    const { config } = await initOnIpv6(operator);
    const controls = Buffer.alloc(1 << 18);
    controls.writeBigInt64LE(-2n * 24n * 3600n, 8);
    await writeFile(operator.path("controls"), controls);
    const behind = `env LD_PRELOAD=${join(dirname(TIDEWAVE), "shim.so")} TIDEWAVE_SHIM_CONTROLS=controls`;
    for (const name of ["origin-0", "origin-1", "origin-2", "shield-0", "edge-0"])
      operator.start(
        `${name === "shield-0" ? behind : ""} tidewave ${name.split("-")[0]} ${config} --name ${name}`,
      );
    const { problems } = await until("every node to be ready", async () => {
      const status = await operator.status("--config fleet/cluster.toml");
      return status.nodes.every(({ state }) => state === "ready") && status;
    });
    assert.deepEqual(problems.find(({ text }) => /clock is 2880 min behind/.test(text))?.nodes, ["shield-0"]);
  },
);

test("a second cluster's edge cannot share a viewers' port", async (t) => {
  /** @type {(cluster: Cluster, change?: (text: string) => string) => Promise<void>} */
  const useTwoLoops = async ({ config }, change = (text) => text) =>
    writeFile(config, change(await readFile(config, "utf8")).replace("loops = 1", "loops = 2"));
  const first = await Cluster.start(t, { shields: 1, prepare: useTwoLoops });
  const second = await Cluster.create(await Workspace.open(t), { shields: 1 });
  const [taken, own] = [first, second].map(({ edges }) => new URL(edges[0].url).port);
  await useTwoLoops(second, (text) => text.replace(`\nport = ${own}\n`, `\nport = ${taken}\n`));
  second.edges[0].start();
  await assert.rejects(second.edges[0].ready(), RegExp(`${taken}: Address already in use`));
});

test("an edge to which routers could send nobody is neither added nor passed", async (t) => {
  const operator = await Operator.begin(t);
  // Written like this, loopback addresses count as several machines.
  const group = (/** @type {string} */ hosts, /** @type {string} */ nodes) =>
    `[[hosts]]\nnames = "::ffff:127.0.7.${hosts}"\n${nodes}\n`;
  await writeFile(
    operator.path("hosts.toml"),
    `base_port = ${await freePorts()}\n` +
      group("1", "origins = 3\nshields = 1\nrouters = 1") +
      group("{2..3}", 'edges = 1\nfloating_addresses = "127.0.8.{2..3}"'),
  );
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  operator.folder = "fleet";
  const add = "tidewave add edge --host 127.0.7.4";
  assert.match(await operator.run(add, 1), /edge-2.*--floating-address/);
  await operator.run(`${add} --floating-address 127.0.8.4`);
  await operator.run("tidewave check");

  const text = await readFile(operator.path("cluster.toml"), "utf8");
  await writeFile(operator.path("cluster.toml"), text.replace('floating_address = "127.0.8.4"\n', ""));
  assert.match(await operator.run("tidewave check", 1), /edge-2.*`floating_address`/);
  assert.match(await operator.run("tidewave status"), /edge-2: routers can send it nobody/);
});
