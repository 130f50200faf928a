// `tidewave restore` takes a cluster back to a backup, and no session sees an entry change.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { cp, mkdir, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { Fleet } from "./support/fleet.mjs";
import { TIDEWAVE, Workspace, freePorts, until } from "./support/process.mjs";
import { download } from "./support/viewer.mjs";

/** @param {Cluster} cluster */
const stop = (cluster) => Promise.all(cluster.nodes.map((node) => node.kill()));
/** @param {Cluster} cluster */
const start = (cluster) => Promise.all(cluster.nodes.map((node) => node.restart()));
/** @param {string} playlist */
const segmentsOf = async (playlist) => Promise.all((await listed(playlist)).map((url) => download(url)));

/**
 * A running cluster with four segments, of which the backup, origin-1's folder, has three.
 * @param {import("node:test").TestContext} t
 */
async function withBackup(t) {
  const cluster = await Cluster.start(t, { shields: 1 });
  const folders = cluster.origins.map(({ entry }) => `${entry.data_dir}`);
  const backup = cluster.workspace.path("backup");
  const channel = await RandomChannel.start(cluster);
  const sessions = [await channel.join()];
  const counts = () => Promise.all(folders.map(async (folder) => `${await readdir(`${folder}/objects`)}`));
  await until("every copy", async () => new Set(await counts()).size === 1);
  // The shield runs on, so that the first session does.
  await Promise.all(cluster.origins.map((origin) => origin.kill()));
  await cp(folders[1], backup, { recursive: true });
  await Promise.all(cluster.origins.map((origin) => origin.restart()));
  await channel.publish();
  sessions.push(await channel.join());
  return { cluster, folders, backup, sessions };
}

test("a restore brings the backup's segments back, and ends every older session", async (t) => {
  const { cluster, folders, backup, sessions } = await withBackup(t);
  const kept = (await segmentsOf(sessions[0].playlist)).slice(0, 3);
  const journal = await readFile(`${backup}/journal`);

  // The second time too, though the backup is the same.
  for (let round = 0; round < 2; ++round) {
    await stop(cluster);
    const replaced = await readFile(`${folders[0]}/journal`);
    const [, aside] = /old files in (\S+)\./.exec(await cluster.command("restore", backup)) ?? [];
    assert.deepEqual(await readFile(`${aside}/journal`), replaced);
    await start(cluster);
    const other = randomBytes(1000);
    await cluster.packager("match").publish("low", 3, other);
    const [playlist] = await listed(cluster.masterUrl("match"));
    await until("the other segment", async () => (await listed(playlist)).length > 3);
    assert.deepEqual(await segmentsOf(playlist), [...kept, other]);
    for (const session of sessions) assert.equal((await ask(session.playlist)).status, 403);
    sessions.push({ ...sessions[0], playlist });
  }
  assert.deepEqual(await readFile(`${backup}/journal`), journal);
});

test("a restore changes nothing while a node runs, or if the backup is damaged or missing", async (t) => {
  const { cluster, folders, backup } = await withBackup(t);
  await Promise.all(cluster.origins.map((origin) => origin.kill()));
  const state = () =>
    Promise.all(folders.flatMap((folder) => [readdir(folder), readFile(`${folder}/journal`)]));
  const before = await state();
  await assert.rejects(cluster.command("restore", backup), /still running: shield-0, edge-0/);
  await stop(cluster);
  await assert.rejects(cluster.command("restore", "nowhere"), /nowhere\/journal/);
  await rm(`${backup}/objects`, { recursive: true });
  await assert.rejects(
    cluster.command("restore", backup),
    /lacks (\d+) of the \1 files that its journal lists/,
  );
  await writeFile(`${backup}/journal`, (await readFile(`${backup}/journal`)).fill(255, 100, 110));
  await assert.rejects(cluster.command("restore", backup), /journal is damaged/);
  assert.deepEqual(await state(), before);
});

test("a restore notices that a segment or page of the archive is missing or damaged", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const packager = cluster.packager("match");
  await packager.putMaster({ low: 400_000 });
  const segments = Array.from({ length: 140 }, () => randomBytes(100));
  for (const [number, bytes] of segments.entries()) await packager.publish("low", number, bytes);
  const sealed = () =>
    Promise.all(cluster.origins.map((origin) => origin.metric("tidewave_origin_pages_sealed_total")));
  await until("a page", async () => (await sealed()).some(Boolean));
  const leader = cluster.origins[(await sealed()).findIndex(Boolean)];
  await until("every copy", async () => (await leader.metric("tidewave_origin_copies_missing")) === 0);
  await stop(cluster);
  const backup = cluster.workspace.path("backup");
  await cp(`${leader.entry.data_dir}`, backup, { recursive: true });
  await cluster.command("restore", backup);

  const names = segments.map((bytes) => createHash("sha256").update(bytes).digest("hex"));
  await rm(`${backup}/objects/${names[0]}`);
  await assert.rejects(cluster.command("restore", backup), new RegExp(`lacks 1 of .*${names[0]}`));
  for (const name of await readdir(`${backup}/objects`)) {
    if (!names.includes(name)) await writeFile(`${backup}/objects/${name}`, "");
  }
  await assert.rejects(cluster.command("restore", backup), /page of the archive, is damaged/);
});

test("a restore refuses a segment that is empty, cut, grown or changed, and keeps the good copies", async (t) => {
  const { cluster, folders, backup, sessions } = await withBackup(t);
  const [bytes] = await segmentsOf(sessions[0].playlist);
  const name = createHash("sha256").update(bytes).digest("hex");
  await stop(cluster);
  for (const damaged of ["", bytes.subarray(1), Buffer.concat([bytes, bytes]), randomBytes(bytes.length)]) {
    await writeFile(`${backup}/objects/${name}`, damaged);
    await assert.rejects(
      cluster.command("restore", backup),
      new RegExp(`lacks 1 of .*${name}, which is damaged`),
    );
  }
  for (const folder of folders) assert.deepEqual(await readFile(`${folder}/objects/${name}`), bytes);
});

test("--allow-missing restores what is left of a backup", async (t) => {
  const { cluster, backup, sessions } = await withBackup(t);
  const [lost, kept] = await segmentsOf(sessions[0].playlist);
  await stop(cluster);
  await rm(`${backup}/objects/${createHash("sha256").update(lost).digest("hex")}`);
  await assert.rejects(cluster.command("restore", backup), /lacks 1 of .* --allow-missing/);
  await cluster.command("restore", backup, "--allow-missing");
  await start(cluster);
  const [playlist] = await listed(cluster.masterUrl("match"));
  assert.deepEqual(await download((await listed(playlist))[1]), kept);
});

test("a folder that was not emptied does not undo a restore", async (t) => {
  const { cluster, folders, backup, sessions } = await withBackup(t);
  await stop(cluster);
  const forgotten = await readFile(`${folders[2]}/journal`);
  await cluster.command("restore", backup);
  await writeFile(`${folders[2]}/journal`, forgotten);
  for (const node of cluster.nodes) node.start();
  await until("a word on the other history", async () => /history/.test(await cluster.command("status")), 20);
  await stop(cluster);
  await rm(folders[2], { recursive: true });
  await start(cluster);
  assert.equal((await ask(sessions[0].playlist)).status, 403);
});

test("a restore refuses a journal that is cut short, and leaves no draft if it runs out of room", async (t) => {
  const { cluster, folders, backup } = await withBackup(t);
  await stop(cluster);
  const before = await readdir(folders[0]);
  const withSmallFiles = ["sh", "-c", `trap "" XFSZ; ulimit -f 50; exec "$@"`, "sh", TIDEWAVE];
  await assert.rejects(
    cluster.workspace.start([...withSmallFiles, "restore", backup, "--config", cluster.config]).finished(),
    /nothing was changed, .* needs room/,
  );
  await writeFile(`${backup}/journal`, (await readFile(`${backup}/journal`)).subarray(0, -1));
  await assert.rejects(cluster.command("restore", backup), /is cut short/);
  assert.deepEqual(await readdir(folders[0]), before);
  await cluster.command("restore", backup, "--allow-missing");
});

test("what was denied after the backup stays denied, unless --undo-rules is given", async (t) => {
  const began = performance.now();
  const key = randomBytes(32).toString("hex");
  const cluster = await Cluster.start(t, {
    shields: 1,
    async prepare({ config }) {
      const setting = `api_key_sha256 = "${createHash("sha256").update(key).digest("hex")}"`;
      const text = (await readFile(config, "utf8")).replace("[channels]\n", "$&require_entry = false\n");
      await writeFile(config, text.replace("[origin]\n", `$&${setting}\n`));
    },
  });
  const api = async (/** @type {string} */ method, /** @type {string} */ channel, body = "") => {
    const init = { method, body: body || null, headers: { Authorization: `Bearer ${key}` } };
    const reply = await fetch(`${cluster.origins[0].url}/channels/${channel}`, init);
    assert.ok(reply.ok);
    return reply.text();
  };
  for (const name of ["paid", "gone", "cleared", "free"]) await RandomChannel.start(cluster, name);
  await api("PUT", "free", '{"session_lifetime": "777s"}');
  const invite = async () => {
    await cluster.command("invite", "--site", "site-0");
    return (
      /[0-9a-f]{8,}/.exec(await cluster.command("invite", "--list"))?.[0] ?? assert.fail("none is listed")
    );
  };
  const stolen = await invite();
  const backup = cluster.workspace.path("backup");
  await until("every copy", async () => {
    const copies = cluster.origins.map(async ({ entry }) => `${await readdir(`${entry.data_dir}/objects`)}`);
    return new Set(await Promise.all(copies)).size === 1;
  });
  await api("PUT", "paid", '{"require_entry": false}');
  await api("PUT", "repeated", '{"require_entry": false}');
  await stop(cluster);
  const ageOfBackup = performance.now() - began;
  await cp(`${cluster.origins[0].entry.data_dir}`, backup, { recursive: true });
  await start(cluster);

  await api("DELETE", "free");
  await api("PUT", "paid", '{"require_entry": true}');
  await cluster.command("revoke", "paid", "--subject", "pirate");
  for (const name of ["gone", "cleared"]) await cluster.command("take-down", name);
  await cluster.command("allow", "cleared");
  await cluster.command("invite", "--revoke", stolen);
  const replacement = await invite();
  const entry = async (/** @type {string} */ subject) =>
    (await cluster.command("entry", "paid", "--subject", subject, "--edge-url", cluster.edges[0].url)).trim();
  const urls = [
    ...["free", "paid", "gone", "cleared"].map((name) => cluster.masterUrl(name)),
    await entry("pirate"),
    await entry("fan"),
  ];
  const restored = async (/** @type {string[]} */ ...flags) => {
    await stop(cluster);
    await cluster.command("restore", backup, ...flags);
    await start(cluster);
    return Promise.all(urls.map(async (url) => (await ask(url)).status));
  };

  // A second restore finds the rules only in what the first has written.
  await stop(cluster);
  assert.match(await cluster.command("restore", backup), /from after the backup stay in force/);
  assert.deepEqual(await restored(), [200, 403, 404, 404, 403, 200]);
  assert.notEqual((await cluster.put("gone@main.9/1.ts", "more")).status, 200);
  assert.equal((await cluster.put("cleared@main.9/1.ts", "more")).status, 200);
  assert.doesNotMatch(await api("GET", "free"), /777/);
  const invitations = await cluster.command("invite", "--list");
  assert.ok(invitations.includes(replacement) && !invitations.includes(stolen), invitations);

  // As a restore leaves the folders that is killed just before it puts its draft in place.
  await stop(cluster);
  await mkdir(`${cluster.origins[0].entry.data_dir}/restoring`);
  for (const { entry } of cluster.origins) {
    await cp(`${entry.data_dir}/journal`, `${entry.data_dir}/before-restore-${Date.now()}/journal`);
    await rm(`${entry.data_dir}/journal`);
  }
  assert.deepEqual(await restored(), [200, 403, 404, 404, 403, 200]);

  await stop(cluster);
  const elsewhere = cluster.workspace.path("elsewhere");
  await cp(`${cluster.origins[0].entry.data_dir}/journal`, `${elsewhere}/journal`);
  assert.deepEqual(await restored("--undo-rules"), Array(urls.length).fill(200));
  assert.match(await api("GET", "free"), /777/);

  // Only another machine's origin has them now.
  await stop(cluster);
  for (const { entry } of cluster.origins) await cp(`${backup}/journal`, `${entry.data_dir}/journal`);
  assert.deepEqual(await restored("--rules-from", elsewhere), [200, 403, 404, 404, 403, 200]);

  // Origins that began afresh have deleted nothing, however far they have come.
  await stop(cluster);
  for (const { entry } of cluster.origins) await rm(`${entry.data_dir}`, { recursive: true });
  await start(cluster);
  const enough = performance.now() + ageOfBackup;
  for (let count = 0; count < 100 || performance.now() < enough; ++count)
    await api("PUT", "other", `{"session_lifetime": "${1000 + count}s"}`);
  await api("PATCH", "free", '{"lease": "888s"}');
  await api("DELETE", "paid");
  await api("PATCH", "repeated", '{"require_entry": null}');
  await restored();
  assert.deepEqual(JSON.parse(await api("GET", "repeated")).stored, {});
  await api("GET", "other");
  assert.deepEqual(JSON.parse(await api("GET", "paid")).stored, {});
  assert.match(await api("GET", "free"), /888/);
  assert.match(await api("GET", "free"), /777/);
});

test("on a fleet, a restore asks for the other origins' rules", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  await fleet.start();
  await Promise.all([...fleet.running.values()].map((child) => child.stop()));
  const [own, other] = await Promise.all(["origin-0", "origin-1"].map((name) => fleet.node(name)));
  await operator.run(`cp -r ${own.host}/${own.data_dir} backup`);
  const files = () => readdir(operator.path(`${own.host}/${own.data_dir}`));
  const before = await files();
  const restore = `tidewave restore backup --config ${own.host}/cluster.toml`;
  assert.match(await operator.run(restore, 1), /origin-1, origin-2 may have .* --rules-from/);
  assert.deepEqual(await files(), before);
  await operator.run(`${restore} --rules-from ${other.host}/${other.data_dir}`);
});

test("a restore notices nodes whose control ports refuse it, as a firewall may", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  await fleet.start();
  await Promise.all(["origin-0", "origin-1", "origin-2"].map((name) => fleet.running.get(name)?.stop()));
  const { host, data_dir } = await fleet.node("origin-0");
  await operator.run(`cp -r ${host}/${data_dir} backup`);
  const file = operator.path(`${host}/cluster.toml`);
  const closed = `control_port = ${await freePorts()}`;
  await writeFile(file, (await readFile(file, "utf8")).replaceAll(/^control_port = \d+/gm, closed));
  const restore = `tidewave restore backup --undo-rules --config ${file}`;
  assert.match(await operator.run(restore, 1), /still running: shield-0, shield-1, /);
  await Promise.all([...fleet.running.values()].map((child) => child.stop()));
  await operator.run(restore);
});

test("a restore also checks an upload that no playlist lists yet", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const bytes = randomBytes(1000);
  const name = createHash("sha256").update(bytes).digest("hex");
  assert.equal((await cluster.put("match@main.1/0.ts", bytes)).status, 200);
  const folder = `${cluster.origins[0].entry.data_dir}`;
  await until("its copy", async () => (await readdir(`${folder}/objects`)).includes(name));
  await until("its entry", async () => (await readFile(`${folder}/journal`)).includes(name, 0, "hex"));
  await stop(cluster);
  await writeFile(`${folder}/objects/${name}`, bytes.subarray(1));
  await assert.rejects(cluster.command("restore", folder), new RegExp(`${name}, which is damaged`));
});
