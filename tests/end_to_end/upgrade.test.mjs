// The changelog's steps, under a stream, for a fleet whose nodes share a token for each role.
//
// With TIDEWAVE_OLD set to the program of release 919eca0, that program makes and first runs the fleet.
// Without it, this program runs a folder that is rewritten to look like one of that release.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { copyFile, readFile, readdir, rename, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { TIDEWAVE, Workspace } from "./support/process.mjs";

const OLD = process.env.TIDEWAVE_OLD;

/** @param {string} config */
async function shareTokens(config) {
  let text = (await readFile(config, "utf8"))
    .replace(/^public_key = .*\n/gm, "")
    .replace(/^format = \d+/m, "format = 2");
  for (const role of ["origin", "shield", "edge"]) {
    const token = randomBytes(32).toString("hex");
    await writeFile(`${dirname(config)}/secrets/${role}.token`, token);
    const line = `${role} = "${createHash("sha256").update(token).digest("hex")}"`;
    text = text.replace("[token_checksums]", `[token_checksums]\n${line}`);
  }
  await rm(`${dirname(config)}/secrets/node.keys`);
  await writeFile(config, text);
}

/** @param {Fleet} fleet @param {string} program */
async function install({ operator }, program) {
  await copyFile(program, operator.path("draft"));
  await rename(operator.path("draft"), operator.path("installed"));
}

/**
 * @param {import("node:test").TestContext} t
 * @param {Fleet} fleet It is running.
 * @param {() => Promise<void>} replaceTokens
 */
async function upgrade(t, fleet, replaceTokens) {
  const stream = await Stream.start(t, fleet.config);
  const edges = (await nodesIn(fleet.config)).filter(({ role }) => role === "edge");
  for (const edge of edges)
    await stream.watch([edge, ...edges.filter((other) => other !== edge && other.site === edge.site)]);

  if (OLD) {
    assert.match(await fleet.run("rotate role-tokens", 1), /must be upgraded first/);
    await install(fleet, TIDEWAVE);
    await fleet.run("restart");
  }
  assert.match(await fleet.run("status"), /tidewave rotate role-tokens/);
  await replaceTokens();
  assert.doesNotMatch(await fleet.run("status"), /role-tokens|refuses/);
  const secrets = await readdir(fleet.operator.path("fleet/secrets"));
  assert.deepEqual(secrets.filter((name) => name.endsWith(".token")).sort(), ["admin.token", "ingest.token"]);
  t.diagnostic(`slowest of ${stream.segments.length} segments: ${await stream.finish()} ms`);
}

test("a cluster on one machine gets node keys", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await install(fleet, OLD ?? TIDEWAVE);
  await fleet.operator.run("./installed init --dir fleet --edges 2 --base-port 0");
  if (!OLD) await shareTokens(fleet.config);
  fleet.operator.start("./installed up --config fleet/cluster.toml");
  await fleet.ready();
  const token = (await readFile(fleet.operator.path("fleet/secrets/edge.token"), "utf8")).trim();
  const { port } = await fleet.node("shield-0");
  const withSharedToken = async () =>
    (await ask(`http://127.0.0.1:${port}/snapshot`, { headers: { Authorization: `Bearer ${token}` } }))
      .status;
  assert.equal(await withSharedToken(), 200);

  await upgrade(t, fleet, async () => void (await fleet.run("rotate role-tokens")));
  assert.equal(await withSharedToken(), 401);
});

test("a fleet under mutual TLS gets node keys, whatever order its hosts reload in", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await install(fleet, OLD ?? TIDEWAVE);
  await fleet.init("./installed");
  if (!OLD) {
    await shareTokens(fleet.config);
    await fleet.run("export");
  }
  await fleet.start("./installed");

  await upgrade(t, fleet, async () => {
    for (const order of [
      ["edge", "shield", "origin"],
      ["origin-1", "shield-0", "north", "origin", "shield", "edge"],
    ]) {
      await fleet.run("rotate role-tokens");
      await fleet.copyOut();
      for (const nodes of order) {
        await fleet.run(`reload ${nodes}`);
        await sleep(500);
        assert.doesNotMatch(await fleet.run("status"), /refuses|not ready/);
      }
    }
  });
});
