// Commands act on the folder that they are given, and keep the operator's certificate in force.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Fleet, nodesIn } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, freePorts } from "./support/process.mjs";

// What a command needs before it looks for its configuration.
const ARGUMENTS = {
  "rehearse nodes": "herd --start 4000000000 --host x",
  "rehearse audience": "herd --start 4000000000 --host x",
  "rehearse packager": "herd --start 4000000000",
  "rehearse judge": "herd --start 4000000000",
  keepalived: "--name x --interface lo",
  plan: "--viewers 1",
  origin: "--name x",
  shield: "--name x",
  edge: "--name x",
  router: "--name x",
  push: "x@y -- true {url}",
  entry: "x",
  drain: "x",
  undrain: "x",
  add: "edge",
  remove: "x",
  "replace-origin": "x",
  invite: "--site x",
  restore: "x",
  "certificate set": "x y",
  route: "192.0.2.1",
  rotate: "session",
  rekey: "x",
  end: "x",
  switch: "x y",
  "take-down": "x",
  allow: "x",
  ceiling: "x 1000000",
  revoke: "x --subject y",
  blackout: "x --lift",
  save: "x --start 2027-01-01T00:00:00Z --end 2027-01-01T01:00:00Z --out x",
};

test("--config wins over $TIDEWAVE_CONFIG in every command", async (t) => {
  const operator = await Operator.begin(t);
  const sections = (await operator.run("tidewave reference commands")).split("\n## `tidewave ").slice(1);
  const commands = sections
    .filter((text) => /^ +--config FILE/m.test(text))
    .map((text) => text.split("`")[0]);
  assert.ok(commands.length >= 29, commands.join());
  const wrong = [];
  for (const command of commands) {
    for (const [flag, wanted] of [
      ["--config flag.toml", /flag\.toml/],
      ["", /variable\.toml/],
    ]) {
      const child = operator.start(
        `env TIDEWAVE_CONFIG=variable.toml tidewave ${command} ${flag} ${ARGUMENTS[command] ?? ""}`,
      );
      await child.ended;
      if (!wanted.test(child.output)) wrong.push(`${command} ${flag}: ${child.output}`);
    }
  }
  assert.deepEqual(wrong, []);
});

test("export passes the operator's certificate on, and keeps a host's own", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  const issue = (folder) =>
    operator.run(
      `openssl req -x509 -newkey ed25519 -nodes -subj /CN=tv -addext subjectAltName=IP:${fleet.net}.1 ` +
        `-keyout ${folder}/secrets/https.key -out ${folder}/secrets/https.pem`,
    );
  const host = (number) => `fleet/hosts/${fleet.net}.${number}`;
  const held = (folder) =>
    Promise.all(
      ["pem", "key"].map((kind) => readFile(operator.path(`${folder}/secrets/https.${kind}`), "utf8")),
    );
  await issue(host(7));
  const [own, unnamed] = [await held(host(7)), await held(host(2))];
  for (const occasion of ["the first", "a renewal"]) {
    await issue("fleet");
    await fleet.run("export");
    for (const number of [1, 6, 8, 9])
      assert.deepEqual(await held(host(number)), await held("fleet"), occasion);
    assert.deepEqual([await held(host(7)), await held(host(2))], [own, unnamed]);
  }
});

test("a chain with an expired intermediate is refused, unless only its cross-signature is", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run("tidewave init --dir . --tls --base-port 0");
  await writeFile(operator.path("ca.ext"), "basicConstraints=CA:TRUE\n");
  for (const name of ["old", "root", "issuer", "leaf"])
    await operator.run(
      `openssl req -x509 -newkey ed25519 -nodes -subj /CN=${name} -keyout ${name}.key -out ${name}.pem`,
    );
  const signed = async (name, by, days) => {
    await operator.run(`openssl req -new -key ${name}.key -subj /CN=${name} -out request`);
    await operator.run(
      `openssl x509 -req -in request -CA ${by}.pem -CAkey ${by}.key -days ${days} -extfile ca.ext -out signed`,
    );
    return readFile(operator.path("signed"), "utf8");
  };
  await operator.run("cp leaf.key secrets/https.key");
  const leaf = await signed("leaf", "issuer", 30);
  await writeFile(operator.path("secrets/https.pem"), leaf + (await signed("issuer", "root", -1)));
  assert.match(await operator.run("tidewave check", 1), /has expired/);
  const chain = [leaf, await signed("issuer", "root", 30), await signed("root", "old", -1)];
  await writeFile(operator.path("secrets/https.pem"), chain.join(""));
  await operator.run("tidewave check");
});

test("a fleet's origins have HTTPS unless it is refused, and push trusts the fleet's own authority", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  const hosts = `base_port = ${await freePorts()}\n[[hosts]]\nnames = "${fleet.net}.1"\norigins = 3\nshields = 1\nedges = 1\n[edge]\nloops = 1\n`;
  await writeFile(operator.path("hosts.toml"), `tls = false\n${hosts}`);
  await operator.run("tidewave init --dir plain --hosts hosts.toml");
  assert.ok((await nodesIn(operator.path("plain/cluster.toml"))).every((node) => !node.tls_port));
  await writeFile(operator.path("hosts.toml"), hosts);
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  assert.ok((await fleet.node("origin-0")).tls_port);
  await fleet.start();
  await operator.run(
    `timeout 30 tidewave push --config ${fleet.config} match@main -- ffmpeg -nostdin -v error -f lavfi -i sine=d=4 ` +
      "-f hls -hls_time 2 -method PUT {url}/sound.m3u8",
  );
  assert.match(await fleet.run("status"), /match/);
});

test("an edge can begin a site that has only a url", async (t) => {
  const operator = await Operator.begin(t);
  const group = (/** @type {string} */ names, /** @type {string} */ nodes) =>
    `[[hosts]]\nnames = "${names}.invalid"\n${nodes}\n`;
  await writeFile(
    operator.path("hosts.toml"),
    group("origin{1..3}", "origins = 1\nshields = 1\nrouters = 1") +
      group("lis{1..2}", 'edges = 1\nsites = "lisbon"\n[sites.lisbon]\nurl = "http://lisbon.invalid"'),
  );
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  const add = (/** @type {string} */ options, code = 0) =>
    operator.run(`tidewave add edge --config fleet/cluster.toml --site madrid ${options}`, code);
  assert.match(await add("--host mad1.invalid", 1), /for a new site --site-url/);
  assert.match(await add("--host mad1.invalid --site-url 'madrid\"'", 1), /--site-url/);
  await add("--host mad1.invalid --site-url http://madrid.invalid");
  assert.match(await add("--host mad2.invalid --site-url http://other.invalid", 1), /set `url` there/);
  await add("--host mad2.invalid");
  assert.match(
    await operator.run("tidewave check --config fleet/hosts/mad2.invalid/cluster.toml"),
    /edges 4/,
  );
  assert.match(await operator.run("cat fleet/cluster.toml"), /madrid"]\nurl = "http:..madrid.invalid"/);
});
