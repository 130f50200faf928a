// `tidewave apply` on a fleet whose hosts each have a folder of their own, which is copied only once.
import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { appendFile, readFile, readdir, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { connect } from "node:tls";

import { Cluster } from "./support/cluster.mjs";
import { ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, freePorts, until } from "./support/process.mjs";

const paid = (/** @type {string} */ channel) => `[channels.${channel}]\nrequire_entry = true\n`;

test("a fleet is changed under a running match, with no file copied", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await fleet.init();
  await appendFile(fleet.config, "[channels.match]\n");
  await fleet.run("export");
  await fleet.start();
  await operator.run("cp -r fleet/hosts first");
  const stream = await Stream.start(t, fleet.config);
  const edges = (await nodesIn(fleet.config)).filter(({ role }) => role === "edge");
  const { port } = edges[0];
  const master = (/** @type {string} */ host, /** @type {string} */ channel) =>
    ask(`http://${host}:${port}/live/${channel}/master.m3u8?stay`);
  await until("the match", async () => (await master(edges[0].host, "match")).status === 200);
  await stream.watch(edges.slice(0, 2));

  const hosts = edges.map(({ host }) => host);
  /** At how many edges the channel asks for a token. @param {string} channel */
  const closedAt = async (channel) =>
    (await Promise.all(hosts.map((host) => master(host, channel)))).filter(({ status }) => status === 403)
      .length;
  const text = (file = fleet.config) => readFile(file, "utf8");
  const isInStep = () =>
    until("every node to have this folder's files", async () => {
      const { nodes, problems } = await fleet.status();
      return (
        nodes.every(({ state }) => state === "ready") &&
        !problems.some((one) => /tidewave apply/.test(one.text))
      );
    });

  await t.test("--diff shows a change, apply makes it, and --undo takes it back", async () => {
    const before = await text();
    assert.match(await fleet.run("apply --undo", 1), /no change has been applied/);
    await appendFile(fleet.config, paid("final"));
    assert.match(await fleet.run("apply --diff"), /^\+\[channels.final\]\n\+require_entry = true$/m);
    assert.equal(await closedAt("final"), 0);
    assert.match(await fleet.run("apply"), /9 of 9 nodes have these settings/);
    assert.equal(await closedAt("final"), 4);
    assert.match(await fleet.run("apply --diff"), /is the file that is in force/);

    assert.match(await fleet.run("apply --undo"), /^-require_entry = true$[^]*9 of 9 nodes/m);
    assert.equal(await text(), before);
    assert.equal(await closedAt("final"), 0);
    await appendFile(fleet.config, paid("final"));
    assert.match(await fleet.run("apply --undo", 1), /its changes would be lost/);
    await fleet.run("apply");
  });

  await t.test("a bad file changes nothing, and its line is named", async () => {
    const good = await text();
    await appendFile(fleet.config, "[channels.cup]\nrequire_entri = true\n");
    assert.match(await fleet.run("apply", 1), new RegExp(`cluster.toml:${good.split("\n").length + 1}\\b`));
    await writeFile(fleet.config, good.replace("[edge]\n", '[edge]\ntls_certificate = "missing.pem"\n'));
    assert.match(await fleet.run("apply", 1), /nothing was applied: edge-0.*missing\.pem/);
    await writeFile(fleet.config, good.replace(/(role = "shield"\n[^]*?\nport = )\d+/, "$12999"));
    assert.match(await fleet.run("apply", 1), /nothing was applied: the port at which shield-0/);
    await writeFile(fleet.config, good);
    assert.match(await fleet.run("apply --diff"), /is the file that is in force/);
  });

  await t.test("an edge joins, and follows too", async () => {
    await operator.run(
      `tidewave invite --config ${fleet.config} --site south --networks 127.0.0.0/8 > token`,
    );
    const shield = await fleet.node("shield-0");
    operator.start(
      `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --host ${net}.21 --base-port ${port}`,
    );
    await until(
      "it to join",
      async () => (await ask(`http://${net}.21:${Number(port) + 1}/readyz`)).status === 200,
    );
    hosts.push(`${net}.21`);
    assert.equal(await closedAt("final"), 5);
  });

  await t.test("nodes that were stopped, hung or put on an old disk catch up", async () => {
    const stopped = [edges[2], await fleet.node("origin-2"), await fleet.node("shield-1")];
    for (const { name } of stopped) await fleet.running.get(name)?.stop();
    fleet.running.get("edge-3")?.process.kill("SIGSTOP");
    await appendFile(fleet.config, paid("cup"));
    const output = await fleet.run("apply", 1);
    assert.match(output, /6 of 10 nodes/);
    assert.match(output, /^origin-2, shield-1, edge-2: stopped/m);
    assert.match(output, /^edge-3: no answer/m);
    fleet.running.get("edge-3")?.process.kill("SIGCONT");
    for (const node of stopped) {
      await operator.run(`cp -r first/${node.host}/. ${node.host}`);
      fleet.startNode(node);
    }
    await isInStep();
    assert.equal(await closedAt("cup"), 5);
  });

  await t.test("an edge that returns serves nobody by its old rules", async () => {
    const [edge] = edges.slice(-1);
    await fleet.running.get(edge.name)?.stop();
    await appendFile(fleet.config, paid("side"));
    await fleet.run("apply");
    fleet.startNode(edge);
    // By the old rules it would be 404, as nothing is published there.
    let status = 0;
    for (const deadline = Date.now() + 30_000; [0, 503].includes(status) && Date.now() < deadline;)
      ({ status } = await master(edge.host, "side").catch(() => ({ status: 0 })));
    assert.equal(status, 403);
    await isInStep();
  });

  await t.test("an older copy by hand does not win, and a later one does", async () => {
    await operator.run(`cp -r first/${edges[1].host}/. ${edges[1].host}`);
    await fleet.run("reload edge-1");
    assert.equal(await closedAt("cup"), 5);
    await appendFile(fleet.config, paid("derby"));
    await fleet.run("export");
    await fleet.copyOut(edges[3].host);
    await fleet.run("reload shield");
    await isInStep();
    assert.equal(await closedAt("derby"), 5);
  });

  await t.test("rotated keys reach edges, and no other host", async () => {
    for (let step = 0; step < 2; ++step) {
      await fleet.run("rotate session");
      await fleet.run("apply");
    }
    const keys = await text(operator.path("fleet/secrets/session.keys"));
    for (const { host, role } of await nodesIn(fleet.config)) {
      const files = await readdir(operator.path(host), { recursive: true });
      const contents = await Promise.all(
        files.map((file) => text(operator.path(`${host}/${file}`)).catch(() => "")),
      );
      assert.equal(
        contents.some((content) => content.includes(keys.slice(0, 64))),
        role === "edge",
        host,
      );
    }
  });

  await t.test("a renewed certificate reaches the edges, and an expired one does not", async () => {
    await operator.run(
      "openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=live.example.net -keyout fleet/secrets/https.key -out request",
    );
    const renew = (/** @type {number} */ days) =>
      operator.run(
        `openssl x509 -req -in request -key fleet/secrets/https.key -days ${days} -out fleet/secrets/https.pem`,
      );
    const shownBy = async (/** @type {Record<string, string>} */ { host, tls_port }) => {
      const socket = connect({ host, port: Number(tls_port), rejectUnauthorized: false });
      await once(socket, "secureConnect");
      const { subject } = socket.getPeerCertificate();
      socket.destroy();
      return subject.CN;
    };
    await renew(-1);
    assert.match(await fleet.run("apply", 1), /nothing was applied: .*has expired/);
    await renew(90);
    await fleet.run("apply");
    for (const edge of edges) assert.equal(await shownBy(edge), "live.example.net");
    assert.notEqual(await shownBy(await fleet.node("origin-0")), "live.example.net");
  });

  await t.test("a file of the largest size goes through, and a larger one is refused", async () => {
    const small = await text();
    const padded = (/** @type {number} */ size) => `${small}# `.padEnd(size - 1, "x") + "\n";
    await writeFile(fleet.config, padded(2 ** 21 + 1));
    assert.match(await fleet.run("apply", 1), /nothing was applied: .*over 2 MiB/);
    for (const file of [padded(2 ** 21), padded(2 ** 21 - 1), small]) {
      await writeFile(fleet.config, file);
      assert.match(await fleet.run("apply"), /10 of 10 nodes/);
    }
  });

  await t.test("a second operator is told of the first one's change", async () => {
    await operator.run("cp -r fleet second");
    const second = operator.path("second/cluster.toml");
    await appendFile(fleet.config, paid("ana"));
    await appendFile(second, paid("bo"));
    const both = [fleet.config, second].map((file) => operator.start(`tidewave apply --config ${file}`));
    const codes = await Promise.all(both.map((one) => one.ended));
    assert.deepEqual([...codes].sort(), [0, 1], both.map((one) => one.output).join());
    assert.deepEqual([await closedAt("ana"), await closedAt("bo")], codes[0] === 0 ? [5, 0] : [0, 5]);
    const loser = codes[0] === 0 ? second : fleet.config;
    assert.match(await operator.run(`tidewave apply --config ${loser}`, 1), /another folder has applied/);
    await appendFile(fleet.config, paid("bo"));
    await fleet.run("apply --overwrite");
    assert.deepEqual([await closedAt("ana"), await closedAt("bo")], [5, 5]);
  });

  await t.test("a setting that needs a restart is named, and holds no other back", async () => {
    await writeFile(fleet.config, (await text()).replace("loops = 1", "loops = 2") + paid("late"));
    assert.match(await fleet.run("apply --diff"), /`loops` would need a restart/);
    assert.match(await fleet.run("apply"), /10 of 10[^]*run `tidewave restart` to take up `loops`/);
    assert.equal(await closedAt("late"), 5);
    assert.match(await fleet.run("status"), /needs `tidewave restart`/);
    await fleet.run("restart edge");
    assert.doesNotMatch(await fleet.run("status"), /needs `tidewave restart`/);
  });

  await stream.finish();

  await t.test("a restore keeps the settings that were applied after the backup", async () => {
    const origins = (await nodesIn(fleet.config)).filter(({ role }) => role === "origin");
    const folders = origins.map(({ host, data_dir }) => `${host}/${data_dir}`);
    await fleet.running.get("origin-0")?.stop("SIGTERM");
    await operator.run(`cp -r ${folders[0]} backup`);
    await appendFile(fleet.config, paid("after"));
    await fleet.run("apply");
    await fleet.run(`invite --revoke ${(await fleet.run("invite --list")).slice(0, 12)}`);
    hosts.pop();
    await until("the joined edge to end", () =>
      ask(`http://${net}.21:${Number(port) + 1}/livez`).then(
        () => false,
        () => true,
      ),
    );
    await Promise.all([...fleet.running.values()].map((node) => node.stop()));
    await operator.run(
      `tidewave restore backup --config ${origins[0].host}/cluster.toml --rules-from ${folders[1]} --rules-from ${folders[2]}`,
    );
    await operator.run(`rm -r ${folders[1]} ${folders[2]}`);
    for (const node of await nodesIn(fleet.config)) {
      await operator.run(`cp -r first/${node.host}/. ${node.host}`);
      fleet.startNode(node);
    }
    await isInStep();
    assert.equal(await closedAt("after"), 4);
  });
});

test("only the origins are given files, and every other host enrols with a token", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await fleet.init();
  const nodes = await nodesIn(fleet.config);
  await fleet.copyOut(...nodes.filter(({ role }) => role !== "origin").map(({ host }) => host));
  for (const node of nodes.filter(({ role }) => role === "origin")) fleet.startNode(node);
  await until(
    "the origins",
    async () => (await fleet.status()).nodes.filter(({ state }) => state === "ready").length === 3,
  );

  /** Gives the command that `invite` prints. @param {string} options @param {string} token */
  const invite = async (options, token) => {
    const output = await operator.run(`tidewave invite --config ${fleet.config} ${options} > ${token}`);
    return /tidewave \w+ --join.*/.exec(output)?.[0].replace("FILE", token) ?? assert.fail(output);
  };
  assert.match(await fleet.run("invite --role shield", 1), /give --host with one of/);
  /** @type {Record<string, string>} */
  const lines = {};
  for (const { name, role, host } of nodes.filter(({ role }) => role !== "origin")) {
    lines[name] = await invite(`--role ${role} --host ${host}`, `${name}.token`);
    fleet.running.set(name, operator.start(lines[name]));
  }
  await fleet.ready();
  assert.match(
    await operator.run(lines["shield-0"].replace("shield", "router"), 1),
    /is for `tidewave shield`/,
  );
  assert.match(await operator.run(`${lines["shield-0"]} --dir fleet`, 1), /would be overwritten/);
  assert.ok(!existsSync(operator.path(`tidewave-${net}.4/secrets/session.keys`)));

  await fleet.run(`add router --host ${net}.10`);
  assert.match(await fleet.run("invite --role router", 1), /run `tidewave apply` first/);
  await appendFile(fleet.config, paid("final"));
  await fleet.run("apply");
  operator.start(await invite("--role router", "router.token"));
  await fleet.ready();
  const router = await fleet.node("router-0");
  assert.equal((await ask(`http://${router.host}:${router.port}/live/final/master.m3u8`)).status, 403);
  assert.match(await fleet.run("restart router-0 shield-1"), /Restarted 2 of 2/);

  await t.test("and a rekeyed host's old token is refused", async () => {
    await fleet.running.get("shield-1")?.stop();
    await fleet.run(`rekey ${net}.5`);
    await fleet.run("apply");
    assert.match(await operator.run(`${lines["shield-1"]} --dir thief`, 1), /cannot join: .*revoked/);
    operator.start(await invite("--role shield", "new.token"));
    await fleet.ready();
  });
});

test("hosts with several roles in one folder follow, also without mutual TLS", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await writeFile(
    operator.path("hosts.toml"),
    `base_port = ${await freePorts()}\nmutual_tls = false\n` +
      `[[hosts]]\nnames = "${net}.{1..3}"\norigins = 1\nshields = 1\nedges = 1\nsites = "north"\n`,
  );
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  await fleet.start();
  await appendFile(fleet.config, paid("final"));
  await fleet.run("apply");
  for (const step of ["", "", " --retire"]) {
    await fleet.run(`rotate session${step}`);
    assert.match(await fleet.run("apply"), /9 of 9 nodes/);
  }
  assert.doesNotMatch(await fleet.run("status"), /tidewave apply/);
});

test("on one machine, apply, --undo and reload can be mixed", async (t) => {
  const cluster = await Cluster.start(t);
  const operator = new Operator(cluster.workspace, "cluster");
  const isClosed = async () =>
    (await ask(`${cluster.edges[0].url}/live/final/master.m3u8?stay`)).status === 403;
  await appendFile(operator.path("cluster.toml"), paid("final"));
  assert.match(await operator.run("tidewave apply"), /(\d+) of \1 nodes have these settings/);
  assert.ok(await isClosed());
  await operator.run("tidewave apply --undo");
  assert.ok(!(await isClosed()));
  await appendFile(operator.path("cluster.toml"), paid("final"));
  await operator.run("tidewave reload");
  assert.ok(await isClosed());
  await operator.run("tidewave apply");
  assert.ok(!existsSync(operator.path("edition.signed")));
});
