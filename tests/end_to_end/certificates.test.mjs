// `tidewave certificate set`, judged by what clients that verify get from each node.
import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { connect } from "node:tls";

import { Authority } from "./support/authority.mjs";
import { ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, until } from "./support/process.mjs";

const NAMES = ["north.example.net", "south.example.net", "watch.example.net"];
const SITES = `
[sites.north]
url = "https://north.example.net"
[sites.south]
url = "https://south.example.net"
`;

/** @typedef {Record<string, string>} Node */

/** The common name of its certificate. @param {Node} node @param {import("node:tls").ConnectionOptions} options */
async function servedBy({ host, tls_port }, options) {
  const socket = connect({ host, port: Number(tls_port), ...options });
  await once(socket, "secureConnect");
  const name = socket.getPeerCertificate().subject.CN;
  socket.destroy();
  return name;
}

/** @param {import("node:test").TestContext} t */
async function fleetWithAuthority(t) {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  // Otherwise edges on loopback send viewers to each other's addresses.
  let port = 8440;
  const text = (await readFile(fleet.config, "utf8")).replace(
    /^site = "(\w+)"$/gm,
    (line, site) => `${line}\npublic_url = "https://${site}.example.net:${port++}"`,
  );
  await writeFile(fleet.config, text + SITES);
  await fleet.run("apply");
  const authority = await Authority.make(fleet.operator);
  const ca = await readFile(fleet.operator.path("root.pem"));
  return {
    fleet,
    authority,
    edges: (await nodesIn(fleet.config)).filter(({ role }) => role === "edge"),
    set: (/** @type {string} */ files, code = 0) =>
      fleet.run(`certificate set ${files} --authority root.pem`, code),
    /** @param {Node} node @param {import("node:tls").ConnectionOptions} [options] */
    served: (node, options = {}) => servedBy(node, { servername: NAMES[0], ca, ...options }),
    ca,
  };
}

test("it reaches listed, joined, stopped and hung edges under a stream, and no other host has the key", async (t) => {
  const { fleet, authority, edges, set, served } = await fleetWithAuthority(t);
  const { operator, net } = fleet;
  const stream = await Stream.start(t, fleet.config);
  await stream.watch([edges[0]]);
  assert.match(await set(await authority.issue("first", NAMES)), /4 of 4 nodes serve it/);

  await operator.run(`tidewave invite --config ${fleet.config} --site south --networks 127.0.0.0/8 > token`);
  const shield = await fleet.node("shield-0");
  const joined = [21, 22].map((number) => ({
    host: `${net}.${number}`,
    tls_port: `${Number(shield.port) + 4}`,
  }));
  const join = (/** @type {Node} */ { host }) =>
    operator.start(
      `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --host ${host} --base-port ${shield.port}`,
    );
  const [, leaver] = joined.map(join);
  await until("both to join", async () => (await fleet.status()).nodes.length === 11);
  await fleet.ready();
  await leaver.stop();
  await fleet.running.get("edge-1")?.stop();
  await operator.run(`cp -r ${edges[1].host} old-disk`);
  fleet.running.get("edge-2")?.process.kill("SIGSTOP");

  const output = await set(await authority.issue("second", NAMES), 1);
  assert.match(output, /3 of 6 nodes serve it[^]*edge-1.*: stopped[^]*edge-2: no answer/);
  for (const edge of [edges[0], edges[3], joined[0]]) assert.equal(await served(edge), "second");
  fleet.running.get("edge-2")?.process.kill("SIGCONT");
  fleet.startNode(edges[1]);
  join(joined[1]);
  for (const edge of [edges[1], edges[2], joined[1]])
    await until(`${edge.host} to serve it`, async () => (await served(edge)) === "second");

  await fleet.running.get("edge-1")?.stop();
  await operator.run(`cp -r old-disk/. ${edges[1].host}`);
  fleet.startNode(edges[1]);
  await until("an old disk to catch up", async () => (await served(edges[1])) === "second");

  const line = (await readFile(operator.path("second.key"), "utf8")).split("\n")[2];
  const holders = await operator.run(`grep -rlF -e '${line}' ${net}.*`);
  assert.deepEqual(
    holders.trim().split("\n"),
    edges.map(({ host }) => `${host}/secrets/https.key`),
  );
  await stream.finish();
});

test("no handshake fails or goes back while certificates change, with an origin and a shield dead", async (t) => {
  const { fleet, authority, edges, set, served } = await fleetWithAuthority(t);
  const pairs = [];
  for (let number = 0; number < 6; number++) pairs.push(await authority.issue(`${number}`, NAMES));
  await set(pairs[0]);
  let [confirmed, handshakes, isOver] = [0, 0, false];
  const clients = Promise.all(
    [...edges, ...edges].map(async (edge) => {
      for (let last = 0; !isOver; handshakes++) {
        const least = Math.max(last, confirmed);
        last = Number(await served(edge));
        assert.ok(last >= least, `${edge.name} served ${last} after ${least}`);
      }
    }),
  );
  clients.catch(() => {}); // It is awaited below.
  t.after(() => void (isOver = true));
  const stream = await Stream.start(t, fleet.config);
  await stream.watch([edges[0]]);
  for (; confirmed + 1 < pairs.length; confirmed++) {
    if (confirmed === 2)
      await Promise.all(["origin-0", "shield-0"].map((name) => fleet.running.get(name)?.stop()));
    await set(pairs[confirmed + 1]);
  }
  await stream.finish();
  isOver = true;
  await clients;
  t.diagnostic(`${handshakes} handshakes`);
});

test("what a client would refuse changes nothing, and untidy files are taken", async (t) => {
  const { fleet, authority, edges, set, served } = await fleetWithAuthority(t);
  const { operator } = fleet;
  const partial = await authority.issue("partial", NAMES.slice(0, 1));
  assert.match(await set(partial, 1), /does not cover south.example.net \(the `url` of site south\)/);
  await set(await authority.issue("good", NAMES));
  const folder = () => operator.run("find fleet -type f -exec md5sum {} +");
  const before = await folder();

  await authority.issue("next", NAMES);
  await authority.intermediate("lapsed", -1);
  await operator.run("cat middle.pem next.pem > reversed");
  await operator.run("cat next.pem root.pem middle.pem > unsorted");
  await operator.run("head -c -100 next.chain > cut");
  await operator.run("openssl pkey -in next.key -aes128 -passout pass:secret -out encrypted");
  /** @type {[string, RegExp][]} */
  const mistakes = [
    ["next.pem next.key", /ends at the issuer .*middle.*add the intermediate/],
    ["next.chain good.key", /the key belongs to another certificate/],
    ["next.key next.chain", /next.key: it is not a chain of PEM certificates/],
    ["cut next.key", /cut: it is not a chain of PEM certificates/],
    ["reversed next.key", /the server's own must come first/],
    ["unsorted next.key", /certificate 2, .*root, has issued none before it/],
    ["next.chain encrypted", /must be an unencrypted PEM key/],
    ["next.chain absent", /absent/],
    ["next.chain", /give a chain and its key/],
    ["next.chain next.key good.chain good.key", /both certificates have an ECDSA key/],
    [await authority.issue("old", NAMES, { days: -1 }), /refuse it: certificate has expired/],
    [await authority.issue("orphan", NAMES, { issuer: "lapsed" }), /its issuer .*lapsed: .* has expired/],
    [await authority.issue("weak", NAMES, { key: "weak" }), /too weak/],
    [await authority.issue("odd", NAMES, { key: "ed25519" }), /do not take its type of key/],
    [await authority.issue("client", NAMES, { usage: "clientAuth" }), /purpose/],
    [await authority.issue("deep", ["*.x.example.net"]), /does not cover north.example.net/],
    [
      await authority.issue("fewer", NAMES.slice(0, 2)),
      /watch.example.net \(which the present certificate has/,
    ],
    [
      `next.chain next.key ${await authority.issue("tv", NAMES.slice(1), { key: "rsa" })}`,
      /the RSA certificate does not cover north/,
    ],
  ];
  for (const [files, cause] of mistakes) assert.match(await set(files, 1), cause);
  assert.match(await fleet.run("certificate set next.chain next.key", 1), /give --authority/);
  assert.equal(await folder(), before);
  for (const edge of edges) assert.equal(await served(edge), "good");

  const text = await operator.run("cat next.key next.pem next.chain root.pem");
  await writeFile(
    operator.path("untidy"),
    `\ufeff${text.replaceAll("-\n-", "-\n\nA note\n-")}`.replaceAll("\n", "\r\n"),
  );
  await set("untidy untidy");
  assert.equal(await served(edges[0]), "next");
  assert.doesNotMatch(await operator.run(`cat ${edges[0].host}/secrets/https.pem`), /PRIVATE/);
  const pasted = (await operator.run("cat good.key good.chain")).replaceAll("-\n-", "--");
  await writeFile(operator.path("pasted"), pasted.replaceAll("\n", "\n\n  "));
  await set("pasted pasted");
  assert.equal(await served(edges[0]), "good");
  await set("fewer.chain fewer.key --without watch.example.net");
  await set(await authority.issue("wildcard", ["*.example.net"]));
  await set(await authority.issue("renewed", ["*.example.net"]));
  assert.equal(await served(edges[0]), "renewed");
});

test("a client gets RSA only if it knows no ECDSA, each with its own chain", async (t) => {
  const { fleet, authority, edges, set, served, ca } = await fleetWithAuthority(t);
  const stream = await Stream.start(t, fleet.config);
  const viewer = await stream.watch([edges[0]]);
  await authority.intermediate("other");
  const rsa = await authority.issue("rsa", NAMES, { key: "rsa", issuer: "other", days: 5 });
  const ecdsa = await authority.issue("ecdsa", NAMES);
  await set(`${rsa} ${ecdsa}`);

  /** @type {import("node:tls").SecureContextOptions[]} */
  const televisions = [
    { maxVersion: "TLSv1.2", ciphers: "ECDHE-RSA-AES128-GCM-SHA256" },
    { maxVersion: "TLSv1.2", ciphers: "ECDHE-RSA-AES256-GCM-SHA384" },
    { sigalgs: "rsa_pss_rsae_sha256" },
  ];
  const [edge] = edges;
  assert.equal(await served(edge), "ecdsa");
  assert.equal(await served(edge, { maxVersion: "TLSv1.2" }), "ecdsa");
  for (const options of televisions) {
    assert.equal(await served(edge, options), "rsa");
    // Not the master, for which a busy edge may send a newcomer elsewhere.
    const { url, bytes } = await until("a segment", () => viewer.entries[0]);
    const overTls = `https://${edge.host}:${edge.tls_port}${new URL(url).pathname}`;
    assert.deepEqual((await ask(overTls, { ca, servername: NAMES[0], ...options })).body, bytes);
  }
  const metrics = (await ask(`http://${edge.host}:${edge.admin_port}/metrics`)).text;
  const expiry = Number(/^tidewave_tls_certificate_expiry_timestamp_seconds (.*)/m.exec(metrics)?.[1]);
  assert.equal(Math.round((expiry - Date.now() / 1000) / 86400), 5, "the earlier of the two counts");

  await set(ecdsa);
  await assert.rejects(served(edge, televisions[0]), /handshake failure/);
  await stream.finish();
});

test("a renewal leaves an unfinished edit alone, and repeating it reloads nothing", async (t) => {
  const { fleet, authority, edges, set, served } = await fleetWithAuthority(t);
  const { operator } = fleet;
  await operator.run("cp -r fleet stale");
  await appendFile(fleet.config, "\n[channels.match]\nrequire_entry = true\n");
  const files = await authority.issue("first", NAMES);
  assert.match(await set(files), /edits in .* were not applied/);
  assert.equal(await served(edges[0]), "first");
  const onHost = () => operator.run(`cat ${edges[0].host}/edition ${edges[0].host}/cluster.toml`);
  const before = await onHost();
  assert.doesNotMatch(before, /\[channels.match\]/);
  assert.match(await set(files), /4 of 4/);
  assert.equal(await onHost(), before);

  await fleet.run("apply");
  assert.match(await onHost(), /\[channels.match\]/);
  const elsewhere = `tidewave certificate set ${files} --authority root.pem --config stale/cluster.toml`;
  assert.match(await operator.run(elsewhere, 1), /another folder has applied/);
  await set(await authority.issue("second", NAMES));
  assert.match(await fleet.run("apply --undo", 1), /the last change was one of keys, a certificate/);
  assert.match(await onHost(), /\[channels.match\]/);
  assert.equal(await served(edges[0]), "second");

  await appendFile(fleet.config, "\n# Exported, and in force on one host.\n");
  await fleet.run("export");
  await operator.run(`cp -r fleet/hosts/${edges[0].host}/. ${edges[0].host}`);
  await fleet.run(`reload ${edges[0].name}`);
  assert.match(await set(files, 1), /run `tidewave apply` first/);
});

test("an origin gets it only if it is named, and a host's own certificate stays", async (t) => {
  const { fleet, authority, edges, set, served } = await fleetWithAuthority(t);
  const [named, unnamed] = [await fleet.node("origin-0"), await fleet.node("origin-1")];
  await authority.issue("own", NAMES);
  for (const [from, to] of [
    ["own.chain", "https.pem"],
    ["own.key", "https.key"],
  ])
    await fleet.operator.run(`cp ${from} fleet/hosts/${edges[3].host}/secrets/${to}`);
  await fleet.apply("export");

  const output = await set(await authority.issue("first", [...NAMES, named.host]));
  assert.match(output, /4 of 4 nodes serve it[^]*edge-3: not changed/);
  assert.equal(await served(edges[3]), "own");
  assert.equal(await served(named), "first");
  assert.equal(await served(unnamed, { rejectUnauthorized: false }), "https");
  assert.match(await set(await authority.issue("second", NAMES), 1), /the `host` of origin-0/);
});

test("on one machine it must name the address that viewers are sent to", async (t) => {
  const operator = await Operator.begin(t);
  const authority = await Authority.make(operator);
  await operator.run("tidewave init --dir local --edges 2 --routers 1 --tls --base-port 0");
  const set = (/** @type {string} */ files, code = 0) =>
    operator.run(
      `env SSL_CERT_FILE=root.pem tidewave certificate set ${files} --config local/cluster.toml`,
      code,
    );
  const good = await authority.issue("good", ["localhost", "127.0.0.1"]);
  assert.match(await set(good, 1), /nothing was changed/);
  await operator.up("--config local/cluster.toml");
  assert.match(await set(await authority.issue("local", ["localhost"]), 1), /does not cover 127.0.0.1/);
  const ca = await readFile(operator.path("root.pem"));
  const nodes = (await nodesIn(operator.path("local/cluster.toml"))).filter((node) => node.tls_port);
  await authority.issue("renewed", ["localhost", "127.0.0.1"]);
  for (const name of ["good", "renewed", "renewed", "good"]) {
    await set(`${name}.chain ${name}.key`);
    for (const node of nodes) assert.equal(await servedBy(node, { ca, servername: "localhost" }), name);
  }
});
