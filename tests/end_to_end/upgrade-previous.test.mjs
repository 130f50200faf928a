// The changelog's steps, under a stream and mutual TLS, from the release before this one.
// TIDEWAVE_PREVIOUS names that release's program.
import assert from "node:assert/strict";
import { copyFile, readFile, rename, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";

const PREVIOUS = process.env.TIDEWAVE_PREVIOUS ?? "";

for (const underUp of [false, true]) {
  const name = `a fleet upgrades with no stall, ${underUp ? "under `up`" : "as under systemd"}`;
  test(name, { skip: !PREVIOUS && "needs TIDEWAVE_PREVIOUS" }, async (t) => {
    const fleet = new Fleet(await Workspace.open(t));
    const { operator } = fleet;
    const install = async (/** @type {string} */ program) => {
      await copyFile(program, operator.path("draft"));
      await rename(operator.path("draft"), operator.path("installed"));
    };
    const start = (/** @type {Record<string, string>} */ node) =>
      underUp
        ? fleet.running.set(node.name, operator.start(`./installed up --config ${node.host}/cluster.toml`))
        : fleet.startNode(node, "./installed");
    const whole = () =>
      until("every node to be ready and whole", async () =>
        (await fleet.status()).nodes.every(
          ({ state, figures }) => state === "ready" && !figures.copies_missing,
        ),
      );

    await install(PREVIOUS);
    await fleet.init("./installed");
    await fleet.copyOut();
    const nodes = await nodesIn(fleet.config);
    nodes.forEach(start);
    await whole();
    const stream = await Stream.start(t, fleet.config);
    const edges = nodes.filter(({ role }) => role === "edge");
    for (const edge of edges)
      await stream.watch([edge, ...edges.filter((other) => other !== edge && other.site === edge.site)]);

    await install(TIDEWAVE);
    await fleet.run("check");
    for (const { host } of nodes) await operator.run(`./installed check --config ${host}/cluster.toml`);
    assert.match(await fleet.run("status"), /runs version 0\.1\.0/);
    await fleet.run("restart");
    for (const node of underUp ? nodes : []) {
      await fleet.running.get(node.name)?.stop("SIGTERM");
      start(node);
      await whole();
    }
    assert.doesNotMatch(await fleet.run("status --check"), /runs version|older release/);

    await writeFile(fleet.config, (await readFile(fleet.config, "utf8")).replace("format = 3", "format = 4"));
    await fleet.apply("export");
    assert.match(await fleet.run("status --check"), /match: only its next event takes the new `format`/);
    t.diagnostic(`slowest of ${stream.segments.length} segments: ${await stream.finish()} ms`);
  });
}
