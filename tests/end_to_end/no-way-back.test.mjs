// No command brings back a key, a certificate or a rule that has gone, or puts in force what nobody applied.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Authority } from "./support/authority.mjs";
import { ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { Workspace, until } from "./support/process.mjs";

const NAMES = ["watch.example.net"];
const sha256 = (/** @type {string} */ key) => createHash("sha256").update(key).digest("hex");

/** @param {import("node:test").TestContext} t */
async function runningFleet(t, { applies = true } = {}) {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  await fleet.start();
  if (applies) await fleet.run("apply");
  const authority = await Authority.make(operator);
  const hosts = (await nodesIn(fleet.config)).filter(({ role }) => role === "edge").map(({ host }) => host);
  const read = (/** @type {string} */ path) => readFile(operator.path(path), "utf8");
  return {
    fleet,
    operator,
    authority,
    hosts,
    read,
    /** Runs a command in the folder second/. @param {string} command */
    second: (command, code = 0) => operator.run(`tidewave ${command} --config second/cluster.toml`, code),
    /** @param {string | RegExp} from @param {string} to */
    replace: async (from, to) =>
      writeFile(fleet.config, (await read("fleet/cluster.toml")).replace(from, to)),
    /** @param {string} name */
    renew: async (name, options = {}) =>
      fleet.run(
        `certificate set ${await authority.issue(name, [...NAMES, ...hosts], options)} --authority root.pem`,
      ),
  };
}

test("--undo takes back only the last change, and no withdrawal of a key", async (t) => {
  const { fleet, operator, read, replace } = await runningFleet(t);
  await writeFile(operator.path("fleet/north.txt"), "192.0.2.0/24\n");
  await appendFile(fleet.config, '[sites.north]\nnetworks_file = "north.txt"\n');
  await appendFile(fleet.config, `[channels.final]\ningest_key_sha256 = "${sha256("old")}"\n`);
  await fleet.run("apply");
  await writeFile(operator.path("fleet/north.txt"), "198.51.100.0/24\n");
  await fleet.run("apply");
  assert.match(
    await fleet.run("apply --undo", 1),
    /the last change was one of keys, a certificate or networks/,
  );

  await replace(sha256("old"), sha256("new"));
  await fleet.run("apply");
  assert.match(await fleet.run("apply --undo", 1), /removed or revoked a node or a key/);
  assert.ok((await read("fleet/cluster.toml")).includes(sha256("new")));
  await replace(sha256("new"), sha256("old"));
  assert.match(
    await fleet.run("apply", 1),
    /would bring back a key in `ingest_key_sha256` of \[channels.final\]/,
  );
  await fleet.run("apply --overwrite");
  await operator.run(`tidewave check --config fleet/hosts/${fleet.net}.1/cluster.toml`);
});

test("a folder that has missed changes brings no token or certificate back", async (t) => {
  const { fleet, operator, hosts, read, renew, second } = await runningFleet(t);
  const shield = await fleet.node("shield-0");
  await renew("old");
  await operator.run(`tidewave invite --config ${fleet.config} --site south --networks 127.0.0.0/8 > token`);
  operator.start(
    `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --dir joined ` +
      `--host ${fleet.net}.21 --base-port ${shield.port}`,
  );
  await until("it to join", async () => (await fleet.status()).nodes.length === 10);
  await fleet.ready();
  await operator.run("cp -r fleet second");
  await renew("new");
  const isInForce = async () => {
    for (const folder of [hosts[0], "joined"])
      assert.equal(await read(`${folder}/secrets/https.pem`), await read("new.chain"), folder);
  };

  await t.test("by a reload or an invitation", async () => {
    assert.match(await second("reload", 1), /no node was reloaded.*would bring back an HTTPS certificate/);
    assert.match(await second("reload --partly"), /Joined edges keep what they have/);
    assert.match(await second("invite --site south", 1), /keys or certificates that this one lacks/);
    await isInForce();
  });

  await t.test("by an export that a shield loads", async () => {
    await second("export");
    await operator.run(`cp -r second/hosts/${shield.host}/. ${shield.host}`);
    await second("reload shield-0 --partly");
    await until("its refusal", () =>
      /would bring back an HTTPS/.test(fleet.running.get(shield.name)?.output ?? ""),
    );
    await isInForce();
  });

  await t.test("by --overwrite", async () => {
    assert.match(await second("apply --diff"), /HTTPS certificate is not the one/);
    assert.match(await second("apply", 1), /keys or certificates that this one lacks/);
    assert.match(await second("apply --overwrite"), /Took the HTTPS certificate that is in force/);
    await isInForce();

    for (const flag of ["", "", " --retire"]) {
      await second(`rotate ingest${flag}`);
      await second("apply");
    }
    await operator.run("cp second/cluster.toml fleet/");
    assert.match(await fleet.run("apply --overwrite", 1), /a later rotation/);
    await operator.run("cp second/key-rotations fleet/");
    assert.match(await fleet.run("apply --overwrite", 1), /other ingest tokens/);
  });
});

test("a fleet's first apply undoes nothing that was copied by hand", async (t) => {
  const { fleet, operator, second } = await runningFleet(t, { applies: false });
  await operator.run("cp -r fleet second");
  await fleet.apply("rotate session");
  assert.match(await second("apply --overwrite", 1), /a later rotation/);
  await appendFile(fleet.config, "[channels.final]\nrequire_entry = true\n");
  await fleet.apply("export");
  assert.match(await second("apply", 1), /another folder has applied settings/);
  await fleet.run("apply");
});

test("a renewal sends only the certificate, and waits for no other change", async (t) => {
  const { fleet, operator, authority, hosts, read, renew } = await runningFleet(t);
  await writeFile(operator.path("fleet/north.txt"), "192.0.2.0/24\n");
  await appendFile(fleet.config, '[sites.north]\nnetworks_file = "north.txt"\n');
  await fleet.run("apply");
  const others = () =>
    operator.run(`md5sum ${hosts[0]}/cluster.toml ${hosts[0]}/networks* ${hosts[0]}/secrets/*.keys`);
  const before = await others();
  await operator.run("cp fleet/secrets/session.keys kept");
  await operator.run("openssl rand -hex 32 > fleet/secrets/session.keys");
  await writeFile(operator.path("fleet/north.txt"), "");
  await renew("first");
  assert.equal(await others(), before);

  await operator.run("cp kept fleet/secrets/session.keys");
  await writeFile(operator.path("fleet/north.txt"), "198.51.100.0/24\n");
  await fleet.run(`add shield --host ${fleet.net}.10`);
  await renew("second");
  assert.equal(await others(), before);
  assert.equal(await read(`${hosts[0]}/secrets/https.pem`), await read("second.chain"));

  await authority.issue("bare", [...NAMES, ...hosts]);
  await operator.run("cat root.pem middle.pem > both");
  assert.match(
    await fleet.run("certificate set bare.pem bare.key --authority both", 1),
    /intermediate .*middle/,
  );
});

test("a file that would stop viewers is refused, whatever the options", async (t) => {
  const { fleet, operator, hosts, read, renew, replace } = await runningFleet(t);
  await renew("first");
  await Stream.start(t, fleet.config);
  const { port } = await fleet.node("edge-0");
  const plays = async () =>
    (await ask(`http://${hosts[0]}:${port}/live/match/master.m3u8?stay`)).status === 200;
  await until("the match", plays);
  const good = await read("fleet/cluster.toml");

  await writeFile(fleet.config, `${good}[channels.Match]\nlive_window = "60s"\n`);
  assert.match(await fleet.run("apply --partly", 1), /nothing was applied: .*would close the channel match/);
  await writeFile(fleet.config, `${good}[channels.match]\ncountries = ["PT"]\n`);
  for (const command of ["check", "apply --partly"])
    assert.match(await fleet.run(command, 1), /every edge needs a `country_database`/);

  await writeFile(fleet.config, good);
  await replace(/^role = "shield"$/gm, '$&\nadvertise = "127.0.0.1:9"');
  assert.match(await fleet.run("apply", 1), /`advertise` of shield-0, shield-1 could not be undone/);
  await writeFile(fleet.config, `${good}[sites.north]\nurl = "https://north.example.net"\n`);
  await replace(/^site = "north"$/gm, '$&\npublic_url = "https://watch.example.net"');
  assert.match(await fleet.run("apply", 1), /does not cover north.example.net/);

  await writeFile(fleet.config, good);
  await operator.run("openssl x509 -in root.pem -signkey root.key -days -1 >> fleet/secrets/https.pem");
  assert.match(await fleet.run("apply", 1), /a certificate of the chain has expired/);
  assert.ok(await plays());
});

test("origins that wait for a lost one get its successor by the steps that are advised", async (t) => {
  const { fleet, operator } = await runningFleet(t);
  const origins = (await nodesIn(fleet.config)).filter(({ role }) => role === "origin");
  for (const { name } of origins) fleet.running.get(name)?.process.kill("SIGKILL");
  for (const { name } of origins) await fleet.running.get(name)?.stop();
  for (const origin of origins.slice(0, 2)) {
    fleet.startNode(origin);
    await until(origin.name, () => ask(`http://${origin.host}:${origin.admin_port}/livez`));
  }
  assert.match(
    await fleet.run(`replace-origin origin-2 --host ${fleet.net}.10`),
    /run `tidewave reload origin`/,
  );
  const successor = await fleet.node("origin-2");
  for (const { host } of [origins[0], origins[1], successor])
    await operator.run(`cp -r fleet/hosts/${host}/. ${host}`);
  fleet.startNode(successor);
  await until("the reload", () => fleet.run("reload origin"));
  await until("the origins", async () =>
    (await fleet.status()).nodes.every(({ role, state }) => role !== "origin" || state === "ready"),
  );
  assert.match(await fleet.run("apply"), /9 of 9 nodes/);
});

test("a host's older token takes no key from its newer node", async (t) => {
  const { fleet, operator, read } = await runningFleet(t);
  const [origin, shield] = [await fleet.node("origin-0"), await fleet.node("shield-0")];
  await fleet.running.get(shield.name)?.stop();
  const invite = (/** @type {string} */ role) =>
    operator.run(
      `tidewave invite --config ${fleet.config} --role ${role} --host ${shield.host} > ${role}.token`,
    );
  const enrol = async (/** @type {Record<string, string>} */ node, /** @type {string} */ parent) => {
    const child = operator.start(
      `tidewave ${node.role} --join https://${parent} --token-file ${node.role}.token --dir both`,
    );
    await until(node.name, () => ask(`http://${node.host}:${node.admin_port}/livez`));
    await child.stop();
  };
  await invite("shield");
  await fleet.run(`add edge --host ${shield.host} --site north`);
  await fleet.run("apply");
  await invite("edge");
  const other = await fleet.node("shield-1");
  await enrol(shield, `${origin.host}:${origin.peer_port}`);
  await enrol(await fleet.node("edge-4"), `${other.host}:${other.port}`);
  const keys = await read("both/secrets/node.keys");
  await enrol(shield, `${origin.host}:${origin.peer_port}`);
  assert.equal(await read("both/secrets/node.keys"), keys);
});

test("a restore that undoes later rules, and the certificate of joined edges", async (t) => {
  const { fleet, operator, read, renew } = await runningFleet(t);
  const nodes = await nodesIn(fleet.config);
  const origins = nodes.filter(({ role }) => role === "origin");
  const shield = await fleet.node("shield-0");
  await renew("old");
  await operator.run(`tidewave invite --config ${fleet.config} --site south --networks 127.0.0.0/8 > token`);
  await until("every origin to have it", async () => {
    const counts = origins.map(
      async ({ host, admin_port }) => (await ask(`http://${host}:${admin_port}/status`)).text,
    );
    return (await Promise.all(counts)).every((text) => /"invitations_max":\s*1/.test(text));
  });
  await fleet.running.get(origins[0].name)?.stop();
  await operator.run(`cp -r ${origins[0].host}/data/origin-0 backup`);
  fleet.startNode(origins[0]);
  await fleet.ready();
  await renew("new");
  for (const child of fleet.running.values()) await child.stop();
  for (const { host } of origins) await operator.run(`rm -r ${host}/data`);
  await operator.run(`tidewave restore backup --undo-rules --config ${origins[0].host}/cluster.toml`);
  for (const node of nodes) fleet.startNode(node);
  await fleet.ready();
  operator.start(
    `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --dir joined ` +
      `--host ${fleet.net}.21 --base-port ${shield.port}`,
  );
  await until("it to join", async () => (await fleet.status()).nodes.length === 10);
  await fleet.ready();
  const [old, renewed] = [await read("old.chain"), await read("new.chain")];
  const held = await read("joined/secrets/https.pem");
  expectKnownIssue(
    t,
    "restored-certificate-of-joined-edges",
    held === renewed ? "new" : held === old ? "old" : "",
    {
      wanted: (which) => which === "new",
      today: (which) => which === "old",
    },
  );
  await until("a warning", async () =>
    (await fleet.status()).problems.some(({ text }) => /certificate that was replaced/.test(text)),
  );
  await fleet.run("apply");
  await until("the new one", async () => (await read("joined/secrets/https.pem")) === renewed);
});

test("a restart on an export of a folder that has missed the withdrawal of a key", async (t) => {
  const { fleet, operator, replace, second } = await runningFleet(t, { applies: false });
  const origin = await fleet.node("origin-0");
  const upload = () =>
    until("a verdict on the key", async () => {
      const { status } = await fetch(`http://${origin.host}:${origin.port}/ingest/final@main.1/0.ts`, {
        method: "PUT",
        headers: { Authorization: "Bearer leaked" },
        body: "a segment",
      });
      return status !== 503 && status;
    });
  await appendFile(fleet.config, `[channels.final]\ningest_key_sha256 = "${sha256("leaked")}"\n`);
  await fleet.run("apply");
  await operator.run("cp -r fleet second");
  await replace(sha256("leaked"), sha256("new"));
  await fleet.run("apply");
  assert.equal(await upload(), 401);

  await second("export");
  await operator.run("cp -r second/hosts/. .");
  assert.match(await second("reload", 1), /would bring back a key/);
  await second("restart origin");
  expectKnownIssue(t, "restart-on-a-stale-export", await upload(), {
    wanted: (status) => status === 401,
    today: (status) => status < 300,
  });
  await fleet.run("apply");
  assert.equal(await upload(), 401);
});
