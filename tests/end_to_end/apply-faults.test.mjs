// `tidewave apply` with mistakes in the file, and with hosts whose folders are damaged or half written.
import assert from "node:assert/strict";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { ask } from "./support/edge.mjs";
import { Fleet } from "./support/fleet.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { Workspace, until } from "./support/process.mjs";

/** @param {import("node:test").TestContext} t */
async function runningFleet(t) {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  await fleet.run("apply");
  return fleet;
}

/** Whether it gets ready, or ends. @param {import("./support/process.mjs").Child | undefined} child @param {string} admin */
async function comesUp(child, admin) {
  await until(
    "it to be ready or end",
    async () => !child?.running || (await ask(`http://${admin}/readyz`)).status === 200,
  );
  return child?.running;
}

/** @param {Fleet} fleet @param {Record<string, string>} node */
async function startsAgain(fleet, node) {
  await fleet.running.get(node.name)?.stop();
  fleet.startNode(node);
  return comesUp(fleet.running.get(node.name), `${node.host}:${node.admin_port}`);
}

test("a file that would cut running nodes off is refused", async (t) => {
  const fleet = await runningFleet(t);
  const { net } = fleet;
  const good = await readFile(fleet.config, "utf8");
  const refusalOf = async (/** @type {string} */ text) => {
    await writeFile(fleet.config, text);
    const output = await fleet.run("apply", 1);
    assert.equal(await readFile(fleet.config, "utf8"), text, "no certificate is revoked");
    return output;
  };
  const moved = good.replaceAll(`"${net}.4"`, `"${net}.44"`);
  assert.match(await refusalOf(moved), /nothing was applied: shield-0 would be cut off/);
  const replaced = moved.replaceAll(`"${net}.5"`, `"${net}.55"`).replaceAll('"shield-', '"new-');
  assert.match(await refusalOf(replaced), /nothing was applied: the stream would stop/);

  await fleet.running.get("shield-0")?.stop();
  await writeFile(fleet.config, moved);
  assert.match(await fleet.run("apply"), /8 of 9 nodes/);
});

test("an edge that died between a new key and its certificate starts again", async (t) => {
  const fleet = await runningFleet(t);
  const { operator } = fleet;
  const edge = await fleet.node("edge-0");
  await operator.run(`cp -r ${edge.host} before`);
  await operator.run(
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=live.example.net " +
      "-keyout fleet/secrets/https.key -out fleet/secrets/https.pem",
  );
  await fleet.run("apply");
  await fleet.running.get(edge.name)?.stop();
  for (const file of ["secrets/https.pem", "edition"])
    await operator.run(`cp before/${file} ${edge.host}/${file}`);
  assert.ok(await startsAgain(fleet, edge), fleet.running.get(edge.name)?.output);
});

test("a host with a token fetches what its folder has lost", async (t) => {
  const fleet = await runningFleet(t);
  const { operator, net } = fleet;
  const [edge, shield] = [await fleet.node("edge-0"), await fleet.node("shield-0")];
  await fleet.running.get(edge.name)?.stop();
  for (const [dir, invitation, options, admin] of [
    ["enrolled", `--role edge --host ${edge.host}`, "", `${edge.host}:${edge.admin_port}`],
    [
      "joined",
      "--site south --networks 127.0.0.0/8",
      `--host ${net}.21 --base-port ${edge.port}`,
      `${net}.21:${Number(edge.port) + 1}`,
    ],
  ]) {
    await t.test(dir, async () => {
      await operator.run(`tidewave invite --config ${fleet.config} ${invitation} > token`);
      for (const damage of [
        "true",
        `truncate -s 0 ${dir}/cluster.toml`,
        `rm ${dir}/secrets/session.keys`,
        `rm -r ${dir}/secrets`,
      ]) {
        await operator.run(damage);
        const child = operator.start(
          `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --dir ${dir} ${options}`,
        );
        assert.ok(await comesUp(child, admin), `${damage}: ${child.output}`);
        await child.stop();
      }
    });
  }
});

test("a node that refuses an applied file can start again", async (t) => {
  const fleet = await runningFleet(t);
  const good = await readFile(fleet.config, "utf8");
  await writeFile(fleet.config, good.replace("[edge]\n", '[edge]\ntls_certificate = "missing.pem"\n'));
  assert.match(await fleet.run("apply --partly", 1), /on older settings.*missing\.pem/);
  const edge = await fleet.node("edge-0");
  for (let start = 0; start < 2; ++start)
    assert.ok(await startsAgain(fleet, edge), fleet.running.get(edge.name)?.output);
  const isAmiss = async () =>
    (await fleet.status()).problems.some(
      ({ text, nodes }) => /missing\.pem/.test(text) && nodes.includes(edge.name),
    );
  assert.ok(await isAmiss());

  await writeFile(fleet.config, good);
  assert.match(await fleet.run("apply"), /9 of 9 nodes/);
  assert.ok(!(await isAmiss()));

  // A mistake that is made on the host itself still stops a start.
  await writeFile(
    fleet.operator.path(`${edge.host}/cluster.toml`),
    good.replace("[edge]\n", '[edge]\ntls_key = "typo"\n'),
  );
  assert.equal(await startsAgain(fleet, edge), false);
});

test("a router that returns refuses nobody by its old rules", async (t) => {
  const fleet = await runningFleet(t);
  await appendFile(fleet.config, "[channels.final]\nrequire_entry = true\n");
  await fleet.run(`add router --host ${fleet.net}.10`);
  await fleet.copyOut();
  const paid = await readFile(fleet.config, "utf8");
  await writeFile(fleet.config, paid.replace("require_entry = true", "require_entry = false"));
  await fleet.run("apply");
  for (const name of ["shield-0", "shield-1"]) await fleet.running.get(name)?.stop();
  const router = await fleet.node("router-0");
  fleet.startNode(router);
  const { status } = await until("the router", () =>
    ask(`http://${router.host}:${router.port}/live/final/master.m3u8`),
  );
  assert.equal(status, 302);
});

test("an edge that was away while both shields were rekeyed catches up", async (t) => {
  const fleet = await runningFleet(t);
  const edge = await fleet.node("edge-0");
  await fleet.running.get(edge.name)?.stop();
  for (const shield of [await fleet.node("shield-0"), await fleet.node("shield-1")]) {
    await fleet.run(`rekey ${shield.host}`);
    await fleet.running.get(shield.name)?.stop();
    await fleet.run("apply");
    await fleet.operator.run(`cp -r fleet/hosts/${shield.host}/. ${shield.host}`);
    assert.ok(await startsAgain(fleet, shield));
  }
  assert.ok(await startsAgain(fleet, edge));
});

test("an edge that was away while both shields were replaced", async (t) => {
  const fleet = await runningFleet(t);
  const edge = await fleet.node("edge-0");
  await fleet.running.get(edge.name)?.stop();
  await fleet.run(`add shield --host ${fleet.net}.10`);
  await fleet.run("apply");
  await fleet.operator.run(`cp -r fleet/hosts/${fleet.net}.10 .`);
  assert.ok(await startsAgain(fleet, await fleet.node("shield-2")));
  await fleet.run("remove shield-0 shield-1");
  await fleet.run("apply");
  fleet.startNode(edge);
  const { text } = await until("it to be ready or refused", async () => {
    const reply = await ask(`http://${edge.host}:${edge.admin_port}/readyz`);
    return (reply.status === 200 || /refused/i.test(reply.text)) && reply;
  });
  expectKnownIssue(t, "away-while-all-shields-change", text, {
    wanted: (said) => !/refused/i.test(said),
    today: (said) => /no shield gives a fresh timeline/.test(said),
  });

  await fleet.operator.run(`cp -r fleet/hosts/${edge.host}/. ${edge.host}`);
  assert.ok(await startsAgain(fleet, edge));
});
