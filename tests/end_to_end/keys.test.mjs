// What was revoked or replaced stops working, or else a command fails and says why.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { appendFile, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { connect } from "node:net";
import { describe, test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { Fleet } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, until } from "./support/process.mjs";

/** @param {import("node:test").TestContext} t @param {import("./support/cluster.mjs").ClusterOptions} [options] */
async function running(t, options = { shields: 1, edges: 2 }) {
  const cluster = await Cluster.start(t, options);
  return { cluster, operator: new Operator(cluster.workspace, "cluster") };
}

/** @param {import("node:test").TestContext} t */
async function stoppedFleet(t) {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  return fleet;
}

/** @param {Fleet} fleet @param {string} host */
async function serialOf({ operator }, host) {
  const text = await operator.run(`openssl x509 -noout -serial -in fleet/hosts/${host}/secrets/machine.pem`);
  return text.trim().split("=")[1];
}

/** @param {Fleet} fleet @param {string} serial */
const isRevoked = async ({ config }, serial) =>
  (await readFile(config, "utf8")).includes(`serial = "${serial}"`);

describe("keys", { concurrency: 3 }, () => {
  test("an edge that missed its copy fails the reload, and is critical", async (t) => {
    const fleet = await stoppedFleet(t);
    await fleet.start();
    const { host } = await fleet.node("edge-1");
    await fleet.run("rotate session");
    await fleet.copyOut(host);
    assert.match(await fleet.run("reload", 1), /edge-1: reloaded session or entry keys that differ/);
    assert.match(await fleet.run("status --check", 1), /edge-1: has other session or entry keys/);

    await fleet.apply("export");
    await fleet.run("status --check");
    await appendFile(fleet.config, "[channels.final]\nrequire_entry = true\n");
    await fleet.run("export");
    await fleet.copyOut(host);
    await fleet.run("reload", 1);
    assert.match(await fleet.run("status --check", 1), /edge-1: admits .* by other keys or rules/);
  });

  test("without mutual TLS, a rekeyed edge that still answers holds up no rotation", async (t) => {
    const fleet = new Fleet(await Workspace.open(t));
    await fleet.init("tidewave", "mutual_tls = false\n");
    await fleet.start();
    const [stolen, late] = [await fleet.node("edge-0"), await fleet.node("edge-2")];
    await fleet.run(`rekey ${stolen.host}`);
    await fleet.copyOut(stolen.host, late.host);
    await fleet.run("reload --partly", 1);
    assert.match(await fleet.run("rotate session", 1), /: edge-2 must take the last change first/);

    // It now claims another port, and an old release.
    const report = await (await fetch(`http://${stolen.host}:${stolen.admin_port}/status`)).json();
    await fleet.running.get("edge-0")?.stop();
    const lie = JSON.stringify(Object.assign({}, report, { role_port: 1, keys_revision: "" }));
    const thief = createServer((_, reply) => reply.end(lie)).listen(Number(stolen.admin_port), stolen.host);
    t.after(() => thief.close());
    await once(thief, "listening");
    for (const step of ["", "", " --retire"]) {
      await fleet.copyOut(stolen.host);
      await fleet.run("reload --partly", 1);
      await fleet.run(`rotate session${step}`);
    }
  });

  test("a hung edge holds up a rotation, and fails a retirement that the others take", async (t) => {
    const { cluster, operator } = await running(t);
    await operator.run("tidewave rotate session");
    cluster.edges[1].pause();
    assert.match(await operator.run("tidewave rotate entry", 1), /nothing was changed, as edge-1/);
    assert.match(await operator.run("tidewave rotate session --retire", 1), /edge-1 may still be running/);
    cluster.edges[1].resume();
    const { problems } = await operator.status();
    assert.deepEqual(problems.find(({ text }) => /other session/.test(text))?.nodes, ["edge-1"]);
  });

  test("ingest.token always holds one token, and one that is put there by hand is the only one", async (t) => {
    const { cluster, operator } = await running(t);
    const file = operator.path("secrets/ingest.token");
    const statuses = (/** @type {string[]} */ tokens) =>
      Promise.all(
        tokens.map(async (token) => (await cluster.put("match/0.ts", "x", undefined, token)).status),
      );
    await operator.run("tidewave rotate ingest");
    const rotated = await readFile(file, "utf8");
    assert.match(rotated, /^\w+\n$/);
    const tokens = [cluster.token, rotated.trim(), randomBytes(32).toString("hex")];
    assert.deepEqual(await statuses(tokens), [200, 200, 401]);

    await writeFile(file, `${tokens[2]}\r\n`);
    for (const command of ["check", "reload", "status --check"])
      assert.match(await operator.run(`tidewave ${command}`, 1), /ingest.token does not match/);
    for (const command of ["export", "check", "reload", "status --check"])
      await operator.run(`tidewave ${command}`);
    assert.deepEqual(await statuses(tokens), [401, 401, 200]);

    await writeFile(operator.path("secrets/admin.token"), tokens[2]);
    assert.match(await operator.run("tidewave check", 1), /admin.token does not match/);
  });

  test("a rotation that an earlier release began in ingest.token can be finished", async (t) => {
    const { cluster, operator } = await running(t);
    const next = randomBytes(32).toString("hex");
    await appendFile(
      operator.path("secrets/ingest.token"),
      `# The next key: accepted, and not yet in use.\n${next}\n`,
    );
    for (const line of ["export", "reload", "rotate ingest", "rotate ingest --retire"])
      await operator.run(`tidewave ${line}`);
    assert.equal(await readFile(operator.path("secrets/ingest.token"), "utf8"), `${next}\n`);
    assert.equal((await cluster.put("match/0.ts", "x")).status, 401);
  });

  test("status names what the packagers' ports cannot read", async (t) => {
    const { cluster, operator } = await running(t, { shields: 1, init: ["--tls"] });
    const [first, second] = cluster.origins;
    for (const url of [first.url, second.entry.ingest_tls_url ?? ""]) {
      const socket = connect(Number(new URL(url).port), "127.0.0.1").on("error", () => {});
      socket
        .resume()
        .write("PUT /ingest/match@main.1/0.ts HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer one\ntwo\r\n\r\n");
      await once(socket, "close").catch(() => {});
    }
    for (const origin of [first, second])
      await until("it to be counted", () => origin.metric("tidewave_origin_uploads_refused_total"), 20);
    assert.equal(await cluster.metric("tidewave_origin_uploads_refused_total"), 2);
    const status = await operator.run("tidewave status");
    assert.match(status, /origin-0: a request to the packagers' port was refused/);
    assert.match(status, /origin-1: .* TLS handshake failed/);
  });

  test("an expired certificate replaces no good one, and is critical where it is in use", async (t) => {
    const { cluster, operator } = await running(t, { shields: 1, init: ["--tls"] });
    const [edge] = cluster.edges;
    await operator.run("openssl req -new -key secrets/https.key -subj /CN=expired -out request");
    await operator.run(
      "openssl x509 -req -in request -key secrets/https.key -days -1 -out secrets/https.pem",
    );
    for (const command of ["check", "reload", "restart edge"])
      assert.match(await operator.run(`tidewave ${command}`, 1), /https.pem has expired/);
    const expiry = () => edge.metric("tidewave_tls_certificate_expiry_timestamp_seconds");
    assert.ok((await expiry()) > Date.now() / 1000);

    await edge.restart();
    assert.ok((await expiry()) < Date.now() / 1000);
    assert.match(
      await operator.run("tidewave status --check", 1),
      /edge-0: its HTTPS certificate has expired/,
    );
    await operator.run("tidewave reload edge");
  });

  test("rekey and remove revoke every certificate that a host was ever given", async (t) => {
    const fleet = await stoppedFleet(t);
    for (const [name, command] of [
      ["edge-0", "rekey"],
      ["edge-1", "remove"],
    ]) {
      const { host } = await fleet.node(name);
      const serials = [await serialOf(fleet, host)];
      await rm(fleet.operator.path(`fleet/hosts/${host}/secrets/machine.pem`));
      await fleet.run("export");
      serials.push(await serialOf(fleet, host));
      assert.ok(!(await isRevoked(fleet, serials[0])), "the host still runs on it");
      await rm(fleet.operator.path("fleet/hosts"), { recursive: true });
      await fleet.run(`${command} ${name}`);
      for (const serial of serials) assert.ok(await isRevoked(fleet, serial), `${command} ${serial}`);
    }
  });

  test("in an earlier release's folder, rekey fails until it is told a lost certificate's number", async (t) => {
    const fleet = await stoppedFleet(t);
    const [lost, kept] = await Promise.all([0, 1].map(async (n) => (await fleet.node(`edge-${n}`)).host));
    const serials = await Promise.all([lost, kept].map((host) => serialOf(fleet, host)));
    const record = fleet.operator.path("fleet/secrets/certificates.issued");
    await rm(record, { force: true });
    await rm(fleet.operator.path(`fleet/hosts/${lost}`), { recursive: true });
    for (let again = 0; again < 2; again++) assert.match(await fleet.run(`rekey ${lost}`, 1), /NOT revoked/);
    await writeFile(record, (await readFile(record, "utf8")).replace("unknown", serials[0]));
    await fleet.run(`rekey ${lost} ${kept}`);
    for (const serial of serials) assert.ok(await isRevoked(fleet, serial));
  });

  test("a rekeyed origin takes up its new folder by itself, and no second is rekeyed meanwhile", async (t) => {
    const fleet = await stoppedFleet(t);
    await fleet.start();
    const { host, admin_port } = await fleet.node("origin-2");
    await fleet.run("rekey origin-2");
    assert.match(await fleet.run("rekey origin-1", 1), /the stream would stop/);
    await fleet.copyOut(host);
    await fleet.run("reload");
    // For a moment it is still ready by the last heartbeats under its old key.
    await until("it to be shut out", async () =>
      /no contact/.test(await (await fetch(`http://${host}:${admin_port}/readyz`)).text()),
    );
    await fleet.copyOut();
    await fleet.ready();
    await fleet.run("reload");
    await fleet.run("status --check");
  });

  test("rekey leaves the last ready shield, unless forced", async (t) => {
    const fleet = await stoppedFleet(t);
    await fleet.start();
    await fleet.run("rekey shield-1");
    assert.match(await fleet.run("rekey shield-0", 1), /the stream would stop.*no other shield/);
    await fleet.run("rekey shield-0 --force");
  });

  test("without mutual TLS, rekey does not pretend to shut out a parent", async (t) => {
    const fleet = new Fleet(await Workspace.open(t));
    await writeFile(
      fleet.operator.path("hosts.toml"),
      `mutual_tls = false\n[[hosts]]\nnames = "${fleet.net}.{1..3}"\norigins = 1\nshields = 1\n` +
        `[[hosts]]\nnames = "${fleet.net}.4"\nedges = 1\n`,
    );
    await fleet.operator.run("tidewave init --dir fleet --hosts hosts.toml");
    assert.match(await fleet.run("rekey shield-0", 1), /without mutual_tls/);
    assert.match(await fleet.run("rekey edge-0"), /session.keys .* until you rotate and retire/);
  });

  test("export loses no key to an older cluster.toml, or to a node.keys that it cannot read", async (t) => {
    const cluster = await Cluster.create(await Workspace.open(t));
    const operator = new Operator(cluster.workspace, "cluster");
    await operator.run("cp cluster.toml older.toml");
    await operator.run("tidewave add edge");
    await operator.run("tidewave export --config older.toml");
    await operator.run("tidewave check");

    const file = operator.path("secrets/node.keys");
    const keys = await readFile(file, "utf8");
    for (const saved of [Buffer.from(keys, "utf16le"), Buffer.from(keys.replaceAll("\n", " # mine\n"))]) {
      await writeFile(file, saved);
      assert.match(await operator.run("tidewave export", 1), /node.keys:1: must hold/);
      assert.ok(saved.equals(await readFile(file)));
    }
  });

  test("a fleet's folder can be exported without its ingest token", async (t) => {
    const fleet = await stoppedFleet(t);
    await rm(fleet.operator.path("fleet/secrets/ingest.token"));
    await fleet.run("export");
  });

  test("`rotate everything` sees running nodes without the admin token", async (t) => {
    const { operator } = await running(t);
    await rm(operator.path("secrets/admin.token"));
    assert.match(await operator.run("tidewave rotate everything", 1), /stop .* first/);
  });
});
