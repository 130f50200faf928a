// The changelog's steps, on what earlier releases left behind. src/migration/from_0_2_0_test.cc says what
// tests/data/cluster-0.2.0 holds.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { copyFile, cp, readFile, readdir, rename, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { ipDatabase } from "./support/ip-database.mjs";
import { Packager } from "./support/packager.mjs";
import { TIDEWAVE, Workspace, freePorts, until } from "./support/process.mjs";
import { servedAt } from "./support/served.mjs";

const RELEASED = fileURLToPath(new URL("../data/cluster-0.2.0", import.meta.url));
const SHARED_TOKEN = "0123456789abcdef".repeat(4);

/** @param {string | Buffer} bytes */
const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

/** @param {string} file @param {(text: string) => string} change */
const edit = async (file, change) => writeFile(file, change(await readFile(file, "utf8")));

/** @param {string | URL} url */
async function get(url) {
  const reply = await fetch(url);
  assert.equal(reply.status, 200, `${url}`);
  return Buffer.from(await reply.arrayBuffer());
}

/** The stopped cluster, with nothing changed but its ports. @param {Fleet} fleet */
async function putInPlace({ operator, config }, released = RELEASED) {
  await cp(`${released}/secrets`, operator.path("fleet/secrets"), { recursive: true });
  await operator.run("chmod -R go= fleet/secrets");
  await copyFile(`${released}/cluster.toml`, config);
  let port = await freePorts();
  await edit(config, (text) => text.replace(/(?<=port = )\d+/g, () => `${port++}`));
  for (const name of ["origin-0", "origin-1", "origin-2"]) {
    await cp(`${released}/objects`, operator.path(`fleet/data/${name}/objects`), { recursive: true });
    await copyFile(`${released}/${name}.journal`, operator.path(`fleet/data/${name}/journal`));
  }
}

/** @param {Fleet} fleet */
async function deleteFormat(fleet) {
  assert.match(await fleet.run("check", 1), /:6: `format` .* 0\.5\.0 has removed it.* upgrade steps/);
  await edit(fleet.config, (text) => text.replace(/^format = .*\n/m, ""));
}

/** Makes the folder one of the first releases, whose nodes had no keys. @param {string} config */
async function shareTokens(config) {
  const roles = ["origin", "shield", "edge"];
  for (const role of roles) await writeFile(`${dirname(config)}/secrets/${role}.token`, SHARED_TOKEN);
  await rm(`${dirname(config)}/secrets/node.keys`);
  await edit(config, (text) =>
    text
      .replace(/^public_key = .*\n/gm, "")
      .replace(
        "[token_checksums]",
        `$&${roles.map((role) => `\n${role} = "${sha256(SHARED_TOKEN)}"`).join("")}`,
      ),
  );
}

/** @param {Fleet} fleet */
async function doAsCheckSays(fleet) {
  assert.match(
    await fleet.run("check", 1),
    /delete the lines `origin`, `shield` and `edge` here, and run `tidewave export`/,
  );
  await edit(fleet.config, (text) => text.replace(/^(origin|shield|edge) = .*\n/gm, ""));
  await fleet.run("export");
}

/** The URL of a track's rewind playlist, in a new session. @param {Fleet} fleet @param {string} channel */
async function rewindUrl(fleet, channel, track = "0") {
  const master = `http://127.0.0.1:${(await fleet.node("edge-0")).port}/live/${channel}/rewind.m3u8`;
  const variant = `${await get(master)}`.split("\n").find((line) => line.endsWith(".m3u8")) ?? "";
  return new URL(`${track}-rewind.m3u8`, new URL(variant, master));
}

/** Each segment is there, with the bytes that its name promises. @param {string} playlist @param {URL} url */
async function fetchAllOf(playlist, url) {
  const names = [...playlist.matchAll(/\d+-\w+-([0-9a-f]{16})\.\w+/g)];
  assert.ok(names.length >= 3);
  for (const [name, checksum] of names)
    assert.ok(sha256(await get(new URL(name, url))).startsWith(checksum), name);
}

for (const sharesTokens of [false, true]) {
  test(`the folders of 0.2.0 serve what they did${sharesTokens ? ", once shared tokens are replaced" : ""}`, async (t) => {
    const fleet = new Fleet(await Workspace.open(t));
    await putInPlace(fleet);
    await deleteFormat(fleet);
    if (sharesTokens) await shareTokens(fleet.config).then(() => doAsCheckSays(fleet));
    await fleet.run("check");
    fleet.operator.start("tidewave up --config fleet/cluster.toml");
    await fleet.ready();

    const served = (await readdir(`${RELEASED}/playlists`)).filter((name) =>
      /^(final|match|quiz|weather)-.*rewind/.test(name),
    );
    assert.equal(served.length, 6);
    for (const name of served) {
      const [channel, , track] = name.split("-");
      const before = await readFile(`${RELEASED}/playlists/${name}`, "utf8");
      const url = await rewindUrl(fleet, channel, track);
      if (before.endsWith("#EXT-X-ENDLIST\n")) assert.equal(`${await get(url)}`, before);
      await fetchAllOf(before, url);
    }

    const token = (await readFile(`${RELEASED}/secrets/ingest.token`, "utf8")).trim();
    const folder = `http://127.0.0.1:${(await fleet.node("origin-1")).port}/ingest/quiz@b.1`;
    const packager = new Packager(
      async (file, body) => {
        const init = {
          method: "PUT",
          body: Buffer.from(body),
          headers: { Authorization: `Bearer ${token}` },
        };
        assert.equal((await fetch(`${folder}/${file}`, init)).status, 200);
      },
      { listed: 3 },
    );
    await packager.publish("video", 7, "next");
    const url = await rewindUrl(fleet, "quiz");
    const before = await readFile(`${RELEASED}/playlists/quiz-132-0-rewind.m3u8`, "utf8");
    const after = `${before}#EXTINF:2.000,\n0-7-${sha256("next").slice(0, 16)}.ts\n`;
    await until("the live event to go on", async () => `${await get(url)}` === after);

    const shield = `http://127.0.0.1:${(await fleet.node("shield-0")).port}/snapshot`;
    assert.equal((await fetch(shield, { headers: { Authorization: `Bearer ${SHARED_TOKEN}` } })).status, 401);
  });
}

test("the folders of 0.3.0 serve what they did, and deny what they did", async (t) => {
  const released = fileURLToPath(new URL("../data/cluster-0.3.0", import.meta.url));
  const fleet = new Fleet(await Workspace.open(t));
  await putInPlace(fleet, released);
  fleet.operator.start("tidewave up --config fleet/cluster.toml");
  await fleet.ready();

  const served = await readdir(`${released}/playlists`);
  assert.equal(served.length, 6);
  for (const name of served) {
    const [channel, track] = name.split(/[-.]/);
    const before = await readFile(`${released}/playlists/${name}`, "utf8");
    const url = await rewindUrl(fleet, channel, track);
    assert.equal(`${await get(url)}`, before);
    await fetchAllOf(before, url);
  }

  const edge = `http://127.0.0.1:${(await fleet.node("edge-0")).port}`;
  const statusFor = async (/** @type {string} */ subject) =>
    (await fetch((await fleet.run(`entry paid --subject ${subject} --edge-url ${edge}`)).trim())).status;
  assert.equal((await fetch(`${edge}/live/gone/master.m3u8`)).status, 404);
  assert.equal((await fetch(`${edge}/live/paid/master.m3u8`)).status, 403);
  assert.deepEqual([await statusFor("banned"), await statusFor("fan")], [403, 200]);
  // The invitation has expired, so it is listed only until the origins drop it. Its id stays known.
  // src/migration/from_first_releases_test.cc opens it on a day when it was valid.
  assert.match(await fleet.run("invite --revoke 000000000000", 1), /there is no invitation/);
  assert.match(await fleet.run("invite --revoke 13f52381c6bc"), /Revoked/);
});

/**
 * Each file in served/ has a path, and what the release gave for it.
 * @param {import("node:test").TestContext} t @param {string} released @param {string} edge @param {number} count
 */
async function assertServedAsBefore(t, released, edge, count) {
  const served = await readdir(`${released}/served`);
  assert.equal(served.length, count);
  for (const name of served) {
    await t.test(name, async () => {
      const [path, ...before] = (await readFile(`${released}/served/${name}`, "utf8")).split("\n");
      const { text, files } = await servedAt(edge + path);
      assert.equal(text, before.join("\n"));
      for (const file of files) {
        const checksum = /-([0-9a-f]{16})\.\w+$/.exec(file.pathname)?.[1] ?? "";
        assert.ok(sha256(await get(file)).startsWith(checksum), file.pathname);
      }
    });
  }
}

// Release 0.4.0 wrote these, and was then killed. origin-2 was killed some segments before the others.
// - final: live and dated, with a date range, stand-ins, pages, and a second run without the top variant
// - quiz: undated, with stored settings, an ended event and a live one
// - radio: ended, with gaps in its audio rendition
// - film: ended fMP4 from ffmpeg
// - parts: chunked CMAF from ffmpeg, which was killed in mid-segment
// - paid, gone and regional: a subject and a session revoked, a take-down, and a blackout of ES
// site-0 had a ceiling of 500k for five segments, and has one of 5M.
test("the folders of 0.4.0 serve what they did, and deny what they did", async (t) => {
  const released = fileURLToPath(new URL("../data/cluster-0.4.0", import.meta.url));
  const fleet = new Fleet(await Workspace.open(t));
  await putInPlace(fleet, released);
  const countries = ipDatabase({ "127.0.0.0/8": { country: { iso_code: "ES" } } });
  await writeFile(fleet.operator.path("fleet/countries.mmdb"), countries);
  fleet.operator.start("tidewave up --config fleet/cluster.toml");
  await fleet.ready();

  const edge = `http://127.0.0.1:${(await fleet.node("edge-0")).port}`;
  await assertServedAsBefore(t, released, edge, 12);

  const statusFor = async (/** @type {string} */ who) =>
    (await fetch((await fleet.run(`entry paid ${who} --edge-url ${edge}`)).trim())).status;
  assert.equal((await fetch(`${edge}/live/gone/master.m3u8`)).status, 404);
  assert.equal((await fetch(`${edge}/live/paid/master.m3u8`)).status, 403);
  assert.equal((await fetch(`${edge}/live/regional/master.m3u8`)).status, 403);
  assert.equal(await statusFor("--subject banned"), 403);
  assert.equal(await statusFor("--subject fan --sid stolen"), 403);
  assert.equal(await statusFor("--subject fan"), 200);
  assert.match(await fleet.run("status"), /Level 3\./);
  assert.equal(
    (await fleet.status()).nodes.find(({ name }) => name === "edge-0")?.figures.ceiling,
    5_000_000,
  );
});

// support/make-folders.mjs says what these hold. 0.4.0 changed the MPD of an ended event, so 0.3.0's has none.
for (const version of ["0.3.0", "0.4.0", "0.5.0"]) {
  test(`the untidy folders of ${version} serve what they did, and deny what they did`, async (t) => {
    const released = fileURLToPath(new URL(`../data/untidy-${version}`, import.meta.url));
    const fleet = new Fleet(await Workspace.open(t));
    await putInPlace(fleet, released);
    fleet.operator.start("tidewave up --config fleet/cluster.toml");
    await fleet.ready();

    const edge = `http://127.0.0.1:${(await fleet.node("edge-0")).port}`;
    await assertServedAsBefore(t, released, edge, version === "0.3.0" ? 4 : 6);
    const statusFor = async (/** @type {string} */ subject) =>
      (await fetch((await fleet.run(`entry paid --subject ${subject} --edge-url ${edge}`)).trim())).status;
    assert.deepEqual(await Promise.all(["banned", "late", "fan"].map(statusFor)), [403, 403, 200]);
    assert.equal((await fetch(`${edge}/live/gone/master.m3u8`)).status, 404);
  });
}

test("a node of 0.2.0 is refused, and status says why", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await putInPlace(fleet);
  await deleteFormat(fleet);
  fleet.operator.start("tidewave up --config fleet/cluster.toml");
  await fleet.ready();
  const headers = {
    "Tidewave-Caller": (await readFile(`${RELEASED}/edge-0-to-shield-0.txt`, "utf8")).trim(),
  };
  const { port } = await fleet.node("shield-0");
  assert.equal((await fetch(`http://127.0.0.1:${port}/snapshot`, { headers })).status, 401);
  assert.match(await fleet.run("status"), /refuses edge-0: of another version/);
});

for (const underUp of [false, true]) {
  const name = `a fleet under mutual TLS gets node keys, and a new program with no stall, ${underUp ? "under `up`" : "as under systemd"}`;
  test(name, async (t) => {
    const fleet = new Fleet(await Workspace.open(t));
    const { operator } = fleet;
    const install = async () => {
      await copyFile(TIDEWAVE, operator.path("draft"));
      await rename(operator.path("draft"), operator.path("installed"));
    };
    await fleet.init();
    await shareTokens(fleet.config);
    await doAsCheckSays(fleet);
    await fleet.copyOut();
    await install();
    const nodes = await nodesIn(fleet.config);
    for (const node of nodes) {
      await operator.run(`./installed check --config ${node.host}/cluster.toml`);
      if (underUp) operator.start(`./installed up --config ${node.host}/cluster.toml`);
      else fleet.startNode(node, "./installed");
    }
    await fleet.ready();
    const stream = await Stream.start(t, fleet.config);
    const edges = nodes.filter(({ role }) => role === "edge");
    for (const edge of edges)
      await stream.watch([edge, ...edges.filter((other) => other !== edge && other.site === edge.site)]);

    await install();
    await fleet.run("restart");
    assert.doesNotMatch(await fleet.run("status --check"), /runs version|refuses/);
    t.diagnostic(`slowest of ${stream.segments.length} segments: ${await stream.finish()} ms`);
  });
}
