// Access tokens signed with private keys by another implementation, the access log, and pages that send credentials.
import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, accessLog, ask, editAndReload } from "./support/edge.mjs";
import { ROOT, TIDEWAVE, until } from "./support/process.mjs";

const pairs = {
  ES256: generateKeyPairSync("ec", { namedCurve: "P-256" }),
  EdDSA: generateKeyPairSync("ed25519"),
};

/**
 * @param {"ES256" | "EdDSA"} alg
 * @param {object} [claims]
 * @param {object} [header]
 */
function token(alg, claims, header, key = pairs[alg].privateKey) {
  const usual = { channel: "match", exp: Date.now() / 1000 + 600, aud: "live" };
  const text = [
    { alg, ...header },
    { ...usual, ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const signature = sign(alg === "ES256" ? "sha256" : null, Buffer.from(text), {
    key,
    dsaEncoding: "ieee-p1363",
  });
  return `${text}.${signature.toString("base64url")}`;
}

test("a channel with public keys takes only tokens that no edge could make, and logs whose they are", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    toml: '[channels.match]\nrequire_entry = true\nentry_audience = "live"\n',
    prepare: async ({ config }) =>
      writeFile(
        config,
        (await readFile(config, "utf8")).replace("loops = 1", "loops = 1\naccess_log = true"),
      ),
  });
  const [edge] = cluster.edges;
  const shared = (await cluster.command("entry", "match")).trim();
  const pem = Object.values(pairs).map(({ publicKey }) => publicKey.export({ type: "spki", format: "pem" }));
  await editAndReload(
    cluster,
    "cluster.toml",
    (text) =>
      `${text}entry_shared_keys_too = true\n` +
      `entry_public_keys = """\n${pem.join("\n").replaceAll("\n", "\r\n  ")}"""\n`,
  );
  const channel = await RandomChannel.start(cluster);
  const url = (/** @type {string} */ entry) => `${cluster.masterUrl("match")}?entry=${entry}`;
  await channel.join(url(shared));
  await editAndReload(cluster, "cluster.toml", (text) => text.replace("entry_shared_keys_too = true\n", ""));
  await assert.rejects(cluster.command("entry", "match"), /give --private-key/);

  const good = [
    token("ES256"),
    token("EdDSA", { aud: ["other", "live"], sub: 7 }),
    token("EdDSA", {}, { alg: "Ed25519", kid: "any" }),
    ...["JWT", "jwt", "at+jwt", "application/at+JWT", "JOSE"].map((typ) => token("ES256", {}, { typ })),
  ];
  for (const { privateKey } of Object.values(pairs)) {
    const file = cluster.workspace.path("private.pem");
    await writeFile(file, privateKey.export({ type: "pkcs8", format: "pem" }));
    good.push((await cluster.command("entry", "match", "--private-key", file)).trim());
  }
  for (const entry of good) assert.equal((await ask(url(entry))).status, 200, entry);

  /** @type {[string, RegExp][]} */
  const bad = [
    [shared, /not signed with a key/],
    [token("EdDSA", {}, {}, generateKeyPairSync("ed25519").privateKey), /not signed with a key/],
    [token("ES256", {}, { alg: "EdDSA" }), /not signed with a key/],
    [token("ES256").replace(/[^.]+$/, "A".repeat(86)), /not signed with a key/],
    [token("ES256", { aud: "other" }), /aud/],
    [token("ES256", { aud: undefined }), /aud/],
    [token("ES256", {}, { crit: ["b64"], b64: true }), /crit/],
    [token("ES256", {}, { typ: "dpop+jwt" }), /typ/],
    [token("ES256", { sub: "a".repeat(256) }), /sub/],
  ];
  for (const [entry, reason] of bad) {
    const { status, text } = await ask(url(entry));
    assert.equal(status, 403, entry);
    assert.match(text, reason);
  }

  const sub = 'zoë "7"\n~/';
  await channel.join(url(token("ES256", { sub }))).then(({ segment }) => ask(segment));
  const lines = await until("the segment's line", () => {
    const hers = accessLog(edge).filter((line) => line.sub === sub);
    return hers.at(-1)?.path.endsWith(".ts") && hers;
  });
  assert.equal(lines[0].path, "/live/match/master.m3u8");
  assert.match(lines[0].session, /^[0-9a-f]{16}$/);
  assert.deepEqual([...new Set(lines.map((line) => line.session))], [lines[0].session]);
});

test("a session that a stolen edge made without the backend's signature is refused", async (t) => {
  const rule = (/** @type {"ES256" | "EdDSA"} */ alg) =>
    `entry_public_keys = """\n${pairs[alg].publicKey.export({ type: "spki", format: "pem" })}"""\n`;
  const channels = (/** @type {string} */ own, usual = "") =>
    `[channels.match]\nrequire_entry = true\n${own}[channels.usual]\nrequire_entry = true\n${usual}`;
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, toml: channels(rule("EdDSA")) });
  const [honest, stolen] = cluster.edges;
  const [copy, key] = ["stolen.toml", "thief.pem"].map((file) => cluster.workspace.path(`cluster/${file}`));
  const text = await readFile(cluster.config, "utf8");
  await writeFile(copy, text.replace(channels(rule("EdDSA")), channels(rule("ES256"), rule("ES256"))));
  await writeFile(key, pairs.ES256.privateKey.export({ type: "pkcs8", format: "pem" }));
  stolen.entry.command = stolen.entry.command.map((word) => (word === cluster.config ? copy : word));
  await stolen.restart();
  const forged = [];
  for (const name of ["match", "usual"]) {
    const entry = await cluster.workspace
      .start([TIDEWAVE, "entry", name, "--config", copy, "--private-key", key])
      .finished();
    const channel = await RandomChannel.start(cluster, name);
    const { playlist, segment } = await channel.join(
      `${cluster.masterUrl(name, stolen)}?entry=${entry.trim()}`,
    );
    forged.push(...[playlist, segment].map((url) => url.replace(stolen.url, honest.url)));
  }

  for (const url of forged) assert.equal((await ask(url)).status, 403, url);
  await stolen.kill();
  await cluster.command("rekey", stolen.name);
  for (const url of forged) assert.equal((await ask(url)).status, 403, url);
});

test("the manual's backend signs with the cluster's key pair, which rotates with nobody dropped", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, toml: "[channels.match]\nrequire_entry = true\n" });
  const channel = await RandomChannel.start(cluster);
  const [, source] = (await readFile(`${ROOT}/docs/access.md`, "utf8")).match(/```js\n([^]*?)```/) ?? [];
  const { makeToken } = await import(`data:text/javascript,${encodeURIComponent(source)}`);
  const master = async () => {
    const key = await readFile(cluster.workspace.path("cluster/secrets/entry.pem"), "utf8");
    return `${cluster.masterUrl("match")}?entry=${makeToken(key, "match", "fan")}`;
  };
  const old = await master();
  const earlier = await channel.join(old);
  await cluster.command("rotate", "entry");
  const later = await channel.join(await master());
  const statuses = () =>
    Promise.all([old, earlier.segment, later.segment].map(async (url) => (await ask(url)).status));
  assert.deepEqual(await statuses(), [200, 200, 200]);
  await cluster.command("rotate", "entry", "--retire");
  assert.deepEqual(await statuses(), [403, 200, 200]);
  await cluster.command("rotate", "entry", "--retire", "--end-sessions");
  assert.deepEqual(await statuses(), [403, 403, 200]);
});

test("a reload that leaves stored keys guarding nothing closes the channel", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  await RandomChannel.start(cluster);
  const checksum = createHash("sha256").update("backend").digest("hex");
  const free = (await readFile(cluster.config, "utf8")).replace(
    "[origin]\n",
    `$&api_key_sha256 = "${checksum}"\n`,
  );
  const reload = async (/** @type {string} */ text) => {
    await writeFile(cluster.config, text);
    await cluster.command("reload");
  };
  await reload(free.replace("[channels]\n", "$&require_entry = true\n"));
  const stored = await fetch(`${cluster.origins[0].url}/channels/match`, {
    method: "PATCH",
    headers: { Authorization: "Bearer backend" },
    body: '{"entry_audience": "tv"}',
  });
  assert.ok(stored.ok, await stored.text());
  await assert.rejects(
    reload(free.replace("[channels]\n", "$&require_entry = false\n")),
    /the stored settings of match would not fit it/,
  );
  await cluster.command("reload", "--partly");
  await until("the channel to close", async () =>
    (await ask(cluster.masterUrl("match"))).text.includes("cannot use the channel's"),
  );
});

test("a page may send credentials only from a listed origin", async (t) => {
  const [cluster, listedPage, otherPage] = await Promise.all([
    Cluster.start(t, { shields: 1 }),
    openPage(t),
    openPage(t),
  ]);
  const origin = new URL(listedPage.url()).origin;
  await editAndReload(
    cluster,
    "cluster.toml",
    (text) => `${text}[channels.match]\nweb_origins = "${origin}"\n`,
  );
  const { playlist, segment } = await (await RandomChannel.start(cluster)).join();
  const urls = [cluster.masterUrl("match"), playlist, segment, playlist.replace("/s/", "/s/0")];

  /**
   * @param {import("playwright-core").Page} page
   * @param {RequestCredentials} credentials
   */
  const statuses = (page, credentials) =>
    page.evaluate(
      ({ urls, credentials }) =>
        Promise.all(
          urls.map((url) =>
            fetch(url, { credentials, headers: { "CMCD-Request": "bl=4000" } }).then(
              ({ status }) => status,
              () => 0,
            ),
          ),
        ),
      { urls, credentials },
    );
  assert.deepEqual(await statuses(listedPage, "include"), [200, 200, 200, 403]);
  assert.deepEqual(await statuses(otherPage, "include"), [0, 0, 0, 0]);
  assert.deepEqual(await statuses(otherPage, "omit"), [200, 200, 200, 403]);
});
