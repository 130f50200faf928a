// Settings that would leave a cluster open or get a node killed are refused, and strangers leave no mark.
import assert from "node:assert/strict";
import { createHash, generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import http from "node:http";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

const MIB = 1 << 20;
// A sanitizer maps terabytes.
const skip =
  process.env.ASAN_OPTIONS || process.env.TSAN_OPTIONS ? "a sanitizer cannot run under a cap" : false;

async function check(t, toml) {
  const cluster = await Cluster.create(await Workspace.open(t));
  const text = await readFile(cluster.config, "utf8");
  await writeFile(cluster.config, `${text.replace(/^\[channels\]$/m, "")}\n${toml}`);
  return cluster.command("check");
}

test("settings for access tokens are refused where they would admit everybody", async (t) => {
  const pem = generateKeyPairSync("ed25519").publicKey.export({ type: "spki", format: "pem" });
  for (const setting of [`entry_public_keys = """\n${pem}"""\n`, 'entry_audience = "tv"\n']) {
    await assert.rejects(check(t, `[channels.match]\n${setting}`), /require_entry/);
    await assert.rejects(check(t, `[channels]\n${setting}`), /require_entry/);
    await assert.rejects(
      check(t, `[channels]\nrequire_entry = false\n[channels.match]\n${setting}`),
      /require_entry/,
    );
    await check(t, `[channels.match]\n${setting}require_entry = false\n`);
    await check(t, `[channels]\nrequire_entry = true\n[channels.match]\n${setting}`);
    await check(t, `[channels]\n${setting}[channels.match]\nrequire_entry = true\n`);
  }
});

test("the checksum of an empty ingest key is refused", async (t) => {
  const sum = (key) => createHash("sha256").update(key).digest("hex");
  for (const sums of [sum(""), sum("\n"), `${sum("good")} ${sum("")}`]) {
    await assert.rejects(check(t, `[channels.match]\ningest_key_sha256 = "${sums}"\n`), /empty key/);
  }
  await check(t, `[channels.match]\ningest_key_sha256 = "${sum("good")}"\n`);
});

test("`check` refuses a router for HTTPS that has no HTTPS name to send viewers to", async (t) => {
  const cluster = await Cluster.create(await Workspace.open(t), { init: ["--tls", "--routers", "1"] });
  await cluster.command("check");
  await configure(cluster, cluster.edges[0], { floating_address: "127.0.0.11" });
  await assert.rejects(cluster.command("check"), /public_url/);
  await configure(cluster, cluster.edges[0], { public_url: "https://edge.example" });
  await cluster.command("check");
});

test("the loopback admin port answers no foreign name", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const statusFor = async (Host) => {
    const request = http.get(`${cluster.edges[0].entry.admin_url}/status`, { headers: { Host } });
    return (await once(request, "response"))[0].resume().statusCode;
  };
  for (const host of ["other.example", "localhost.example:80", "127.0.0.1.example"]) {
    assert.equal(await statusFor(host), 421, host);
  }
  for (const host of ["localhost", "LOCALHOST:80", "127.0.0.1:1", "[::1]:1"]) {
    assert.equal(await statusFor(host), 200, host);
  }
});

test("a cache that cannot fit is refused by `check` and at the start", { skip }, async (t) => {
  for (const role of ["edge", "shield"]) {
    const workspace = await Workspace.open(t);
    const cluster = await Cluster.create(workspace);
    const node = cluster.node(`${role}-0`);
    const capped = (command) => workspace.start(["prlimit", `--data=${400 * MIB}`, ...command]);
    const checkCapped = () => capped([TIDEWAVE, "check", "--config", cluster.config]).finished();
    await configure(cluster, node, { cache_memory: "200 MiB" });
    await checkCapped();
    await configure(cluster, node, { cache_memory: "390 MiB" });
    await assert.rejects(checkCapped(), /cache_memory/);
    const child = capped(node.entry.command);
    await until("the node to end", () => !child.running, 20);
    assert.match(child.output, /cache_memory/);
  }
});

test("an edge under a cap outlives a stream larger than that, and admits newcomers", { skip }, async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    async prepare(cluster) {
      await configure(cluster, cluster.edges[0], { loops: 2 });
      cluster.edges[0].entry.command.unshift("prlimit", `--data=${96 * MIB}`, `--stack=${MIB}`);
    },
  });
  const packager = cluster.packager("match");
  await packager.putMaster({ v: 8_000_000 });
  const publish = (number) => packager.publish("v", number, Buffer.alloc(2 * MIB, `segment ${number}`));
  for (let number = 0; number < 56; number++) await publish(number);

  const lines = async (url) =>
    (await (await fetch(url)).text()).split("\n").filter((line) => /^\w/.test(line));
  const master = cluster.masterUrl("match").replace("master", "rewind");
  const [playlist, names] = await until("the whole stream", async () => {
    const url = new URL((await lines(master))[0], master);
    const listed = await lines(url);
    return listed.length === 56 && [url, listed];
  });
  for (const name of names) {
    assert.equal((await (await fetch(new URL(name, playlist))).arrayBuffer()).byteLength, 2 * MIB);
  }
  await until("a newcomer's place", async () => (await fetch(master)).ok);
});

test("an edge refuses a restart into a cache that cannot fit, and runs on", { skip }, async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    prepare: async (cluster) => cluster.edges[0].entry.command.unshift("prlimit", `--data=${400 * MIB}`),
  });
  const [edge] = cluster.edges;
  await configure(cluster, edge, { cache_memory: "390 MiB" });
  await assert.rejects(cluster.command("restart", edge.name), /cache_memory/);
  assert.ok(await edge.isReady());
});

test(
  "an origin refuses a restart into a `max_buffered` that cannot fit, and runs on",
  { skip },
  async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      prepare: async (cluster) => cluster.origins[0].entry.command.unshift("prlimit", `--data=${800 * MIB}`),
    });
    const [origin] = cluster.origins;
    await configure(cluster, origin, { max_buffered: "500 MiB" });
    await assert.rejects(cluster.command("restart", origin.name), /max_buffered/);
    assert.ok(await origin.isReady());
  },
);

test("a paid table whose name is misspelt leaves no channel free, and `apply` closes none unasked", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, toml: "[channels.finall]\nrequire_entry = true\n" });
  await cluster.packager("final").putMaster({ low: 400_000 });
  await cluster.packager("final").publish("low", 0, "a segment");
  const statusOfMaster = async () => (await fetch(cluster.masterUrl("final"))).status;
  await until("status to name it", async () => /keeps final closed/.test(await cluster.command("status")));
  assert.equal(await statusOfMaster(), 503);
  assert.equal((await fetch(cluster.masterUrl("unheard-of"))).status, 404);

  const text = await readFile(cluster.config, "utf8");
  await writeFile(cluster.config, text.replace("[channels]\n", "$&require_entry = false\n"));
  await cluster.command("apply");
  await until("the channel to be free", async () => (await statusOfMaster()) === 200);
  await writeFile(cluster.config, text);
  await assert.rejects(cluster.command("apply"), /would close the channel final/);
  assert.equal(await statusOfMaster(), 200);
});
