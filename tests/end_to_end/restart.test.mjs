// `tidewave restart` stops no node that could not come back as it was.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readFile, rename, writeFile } from "node:fs/promises";
import { request } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";

test("another release of the same level is rolled out, and a node takes no release but the one that is meant", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const { workspace, config } = cluster;
  const [version] = /[\d.]+$/m.exec(await workspace.start([TIDEWAVE, "--version"]).finished()) ?? [""];
  const next = workspace.path("next");
  const program = await readFile(TIDEWAVE, "latin1");
  // Not where it ends the version of a library's symbol, as in LIBBPF_0.6.0.
  const ownVersion = new RegExp(`(?<!_)${version.replaceAll(".", "\\.")}\0`, "g");
  await writeFile(next, program.replace(ownVersion, `${version.replace(/^\d/, "9")}\0`), {
    encoding: "latin1",
    mode: 0o755,
  });
  const run = (/** @type {string} */ command) =>
    workspace.start([next, command, "--config", config]).finished();
  assert.match(await run("status"), /^Level 3\./m);
  assert.match(await run("status"), /this is 9.* run `tidewave restart`/);
  await assert.rejects(run("restart"), /has version 0\S+ installed/);

  const [edge] = cluster.edges;
  const installed = workspace.path("host/tidewave");
  await cp(TIDEWAVE, installed, { dereference: true });
  edge.entry.command[0] = installed;
  await edge.restart();
  await rename(next, installed);
  await assert.rejects(cluster.command("restart", edge.name), /has version 9\S+ installed/);
  await edge.ready();

  await workspace.start([installed, "restart", edge.name, "--config", config]).finished();
  await edge.ready();
  assert.match(await cluster.command("status"), /Programs: 0\S+ on 4 nodes(,| and) 9\S+ on 1 node\./);
});

test("an origin does not restart on a data_dir that it could not use", async (t) => {
  const [cluster, other] = await Promise.all([1, 2].map(() => Cluster.start(t, { shields: 1 })));
  await other.origins[0].kill();
  const text = await readFile(cluster.config, "utf8");
  for (const [folder, cause] of [
    ["cluster.toml/below", "cannot be opened"],
    [other.origins[0].entry.data_dir, "belongs to cluster"],
    [other.origins[1].entry.data_dir, "another process is using"],
  ]) {
    await writeFile(cluster.config, text.replace(/^data_dir = .*/m, `data_dir = "${folder}"`));
    await assert.rejects(cluster.command("restart", "origin-0"), new RegExp(`${cause}`));
    assert.ok(await cluster.origins[0].isReady());
  }
});

test("an edge stays drained though its restart is interrupted", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2 });
  const [edge] = cluster.edges;
  const logged = (/** @type {string} */ word) => `${edge.child?.output}`.split(`"${word}"`).length - 1;
  await cluster.command("drain", edge.name);
  const restart = cluster.workspace.start([TIDEWAVE, "restart", edge.name, "--config", cluster.config]);
  for (const stream of [edge.child?.process.stdout, edge.child?.process.stderr])
    stream?.on("data", () => logged("restarting") === 1 && restart.process.kill("SIGKILL"));
  await until("its second start", () => logged("started") === 2);
  await until("it to drain again", () => logged("draining") === 2, 10);
  assert.equal(await edge.isReady(), false);
  await cluster.command("undrain", edge.name);
  await cluster.command("restart", edge.name);
  await edge.ready();
});

test("a long upload that no playlist lists loses only one of its three copies", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const headers = { Authorization: `Bearer ${cluster.token}`, Expect: "100-continue" };
  const uploads = cluster.origins.map(({ url }) =>
    request(`${url}/ingest/match@standby.1/0.ts`, { method: "PUT", headers, agent: false }),
  );
  const outcomes = uploads.map((upload) =>
    once(upload, "response").then(
      ([reply]) => reply.resume().statusCode,
      () => "cut",
    ),
  );
  await Promise.all(uploads.map((upload) => once(upload, "continue")));
  for (const upload of uploads) upload.write("begun");
  const restarted = cluster.command("restart", "origin");
  await Promise.race(outcomes);
  await sleep(5000); // Over two rests between origins.
  await Promise.all(cluster.origins.map((origin) => origin.ready()));
  for (const upload of uploads) upload.end("ended");
  assert.deepEqual((await Promise.all(outcomes)).sort(), [200, 200, "cut"]);
  await restarted;
});
