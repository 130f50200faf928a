// What commands say of risky defaults, and what nodes make of a file or a URL that took an unusual way.
import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { connect } from "node:http2";
import { text as textOf } from "node:stream/consumers";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { Fleet } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, until } from "./support/process.mjs";

test("a cluster.toml that was put on one shield by hand never goes unnoticed", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  const shield = await fleet.node("shield-0");

  await appendFile(fleet.config, "[channels.final]\nrequire_entry = true\n");
  await fleet.operator.run(`cp ${fleet.config} ${shield.host}/cluster.toml`);
  await fleet.running.get(shield.name)?.stop();
  fleet.startNode(shield);
  await fleet.ready();
  assert.match(
    await fleet.run("status --check", 1),
    /and 5 more: .*by other keys or rules.*`tidewave apply`/,
  );
  assert.match(await fleet.run("apply"), /9 of 9 nodes/);
  await fleet.run("status --check");
});

test("status names the caches that cannot use their cache_dir", async (t) => {
  const cluster = await Cluster.start(t, {
    prepare: async ({ config }) => {
      const text = await readFile(config, "utf8");
      await writeFile(config, text.replace(/^\[(edge|shield)\]\n/gm, '$&cache_dir = "cluster.toml"\n'));
    },
  });
  await until("all three to be named", async () => {
    const { problems } = await new Operator(cluster.workspace, "cluster").status();
    const unusable = problems.filter(({ text }) =>
      /cannot use its `cache_dir`: .*cannot create directory/.test(text),
    );
    return unusable.flatMap(({ nodes }) => nodes).length === 3;
  });
});

test("check and status warn of paid channels' risks until those are settled", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run("tidewave init --dir . --base-port 0");
  const add = (/** @type {string} */ text) => appendFile(operator.path("cluster.toml"), text);
  const keys = operator.path("secrets/entry.keys");
  const pair = await readFile(keys, "utf8");
  await appendFile(keys, `${"5e".repeat(32)}\n`);
  assert.doesNotMatch(await operator.run("tidewave check"), /Warning/);
  await add("[channels.final]\nrequire_entry = true\n");
  assert.match(await operator.run("tidewave check"), /\[channels\.final\], set bind_session[^]*HS256/);
  assert.match(await operator.run("tidewave status"), /HS256/);
  await add('bind_session = "none"\n');
  await writeFile(keys, pair);
  assert.doesNotMatch(await operator.run("tidewave check"), /Warning/);
});

test("a URL means the same with needless escapes, and end says how long the event stays", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    edges: 1,
    init: ["--tls"],
    toml: '[channels.match]\nretention = "3h"',
  });
  await RandomChannel.start(cluster);
  const url = new URL((await listed(cluster.masterUrl("match")))[0]);
  assert.match(await cluster.command("end", "match"), /`retention` at 3h.*`tidewave save`/);
  await until("the end", async () => (await ask(url.href)).text.includes("ENDLIST"));
  const { text } = await ask(url.href);

  const client = connect(`${cluster.edges[0].entry.tls_url}`, { rejectUnauthorized: false });
  t.after(() => client.destroy());
  const overBoth = async (/** @type {string} */ target) => {
    const path = target.replace(/[\w.~-]/g, (letter) => `%${letter.charCodeAt(0).toString(16)}`);
    const stream = client.request({ ":path": path });
    const [headers] = await once(stream, "response");
    const overHttp2 = [headers[":status"], await textOf(stream)];
    const reply = await ask(url.origin, { path });
    assert.deepEqual([reply.status, reply.text], overHttp2);
    return overHttp2;
  };
  assert.deepEqual(await overBoth(`${url.pathname}?_HLS_msn=0`), [200, text]);
  assert.match((await overBoth(`${url.pathname}?_HLS_msn=x`))[1], /_HLS_msn must be/);
});

test("check names a costly key exchange that the host puts first", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run("tidewave init --dir . --base-port 0");
  const check = async (/** @type {string} */ groups) => {
    const policy = `openssl_conf=init\n[init]\nssl_conf=ssl\n[ssl]\nsystem_default=policy\n[policy]\nGroups=${groups}\n`;
    await writeFile(operator.path("openssl.cnf"), policy);
    return operator.run("env OPENSSL_CONF=openssl.cnf tidewave check");
  };
  assert.match(await check("P-384:X25519"), /key exchange secp384r1 first/);
  for (const groups of ["X25519:P-384", "P-256"]) assert.doesNotMatch(await check(groups), /key exchange/);
});
