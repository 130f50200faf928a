// Types docs/production.md, block by block, on hosts that share no folder. Viewers play from its feed onwards.
// The first package has `tidewave-earlier`, which is today's code at the level before.
import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";

import { startDns, startPebble } from "./support/acme.mjs";
import { HlsJs, openPage } from "./support/browser.mjs";
import { ask, urlsIn } from "./support/edge.mjs";
import { canMakeNetworks, runInOwnNetwork } from "./support/floating.mjs";
import { Host, canLayerFolders, resolveAtBridge } from "./support/hosts.mjs";
import { Machine } from "./support/lan.mjs";
import { Operator } from "./support/operator.mjs";
import { ROOT, TIDEWAVE, Workspace, until } from "./support/process.mjs";

const PAGE = await readFile(`${ROOT}docs/production.md`, "utf8");
const VIEWERS = 20;
// What the reference player buffers.
const BUFFER_MS = 6000;

/** One shell on the operator's machine, which takes the page's blocks in order. */
class Reader {
  blocks = [...PAGE.matchAll(/^```sh\n([^]*?)^```/gm)].map(([, block]) => block);

  /** @param {Host} machine */
  constructor(machine) {
    this.machine = machine;
    this.shell = machine.start(
      'set -eo pipefail; while read -r -d "" block; do eval "$block" </dev/null 2>&1; echo "<done>"; done',
    );
  }

  /** Gives its output. @param {RegExp} expected Matches the block. */
  async type(expected) {
    const block = this.blocks.shift() ?? "";
    assert.match(block, expected);
    this.shell.output = "";
    this.shell.process.stdin.write(`${block}\0`);
    await until(block, () => !this.shell.running || this.shell.output.endsWith("<done>\n"), 300);
    assert.ok(this.shell.running, `${block}\n${this.shell.output}`);
    return this.shell.output;
  }
}

/** Viewers who verify the certificate on a new connection for each request. */
class Crowd {
  /** @type {Promise<void>[]} */
  #viewers = [];
  #stopping = false;
  longestWait = 0;
  segments = 0;
  brokenConnections = 0;

  /** @param {string} ca */
  constructor(ca) {
    this.ca = ca;
  }

  /** Follows redirects, and tries again if the connection breaks. @param {string} url @returns {Promise<{url: string, text: string}>} */
  async get(url, deadline = performance.now() + BUFFER_MS) {
    const reply = await ask(url, { ca: this.ca }).catch((error) => {
      if (!/^(ECONN|EPIPE)/.test(error.code) || performance.now() > deadline) throw error;
      this.brokenConnections++;
    });
    if (!reply) return sleep(100).then(() => this.get(url, deadline));
    if (reply.headers.location) return this.get(new URL(reply.headers.location, url).href, deadline);
    assert.equal(reply.status, 200, `${url}: ${reply.text}`);
    return { url, text: reply.text };
  }

  /** @param {string} masterUrl */
  async add(masterUrl) {
    const master = await this.get(masterUrl);
    const viewer = this.#play(urlsIn(master.text, master.url)[0]);
    viewer.catch(() => {}); // finish() reports it.
    this.#viewers.push(viewer);
  }

  /** @param {string} url */
  async #play(url) {
    let [next, fedAt] = [-1, performance.now()];
    for (; !this.#stopping; await sleep(500)) {
      const { text } = await this.get(url);
      assert.doesNotMatch(text, /EXT-X-(GAP|DISCONTINUITY|ENDLIST)$/m);
      const first = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]);
      const listed = urlsIn(text, url);
      if (next < 0) next = first + listed.length - 1;
      assert.ok(first <= next && next <= first + listed.length, `${next} is next, after\n${text}`);
      for (const segment of listed.slice(next - first)) await this.get(segment);
      this.longestWait = Math.max(this.longestWait, performance.now() - fedAt);
      if (next < first + listed.length) fedAt = performance.now();
      this.segments += first + listed.length - next;
      next = first + listed.length;
    }
  }

  async finish() {
    this.#stopping = true;
    await Promise.all(this.#viewers);
    assert.ok(this.longestWait < BUFFER_MS, `a viewer got nothing for ${this.longestWait} ms`);
  }
}

/** @param {Workspace} workspace */
async function makePackages(workspace) {
  const builder = new Operator(workspace);
  await builder.run(`cpack --config ${dirname(TIDEWAVE)}/CPackConfig.cmake -B .`);
  await builder.run("mv tidewave_*.deb new.deb");
  await builder.run("dpkg-deb --raw-extract new.deb old");
  await builder.run(`strip -o old/usr/bin/tidewave ${TIDEWAVE}-earlier`);
  await builder.run("sed -i 's/^Version: .*/Version: 0.5.99/' old/DEBIAN/control");
  await builder.run("dpkg-deb -Znone --build old old.deb");
  return { older: await readFile(builder.path("old.deb")), newer: await readFile(builder.path("new.deb")) };
}

/** Its subtitles say at which second of the feed they appear. @param {Workspace} workspace @param {string} passphrase */
async function sendFeed(workspace, passphrase) {
  const time = (/** @type {number} */ second) => new Date(second * 1000).toISOString().slice(11, 23);
  const cues = Array.from({ length: 900 }, (_, n) => `${time(n)} --> ${time(n + 0.9)}\n${n}\n`);
  await writeFile(workspace.path("feed.vtt"), ["WEBVTT\n", ...cues].join("\n"));
  const inputs = ["testsrc2=size=320x180:rate=25", "sine=440", "sine=880"].map(
    (one) => `-re -f lavfi -i ${one}`,
  );
  const command =
    `ffmpeg -loglevel warning ${inputs.join(" ")} -i feed.vtt -map 0 -map 1 -map 2 -map 3 -c:v libx264 -preset ultrafast -g 50 ` +
    `-c:a aac -c:s srt -cluster_time_limit 200 -f matroska -passphrase ${passphrase} srt://encoder.example.net:9710`;
  return workspace.start(command.split(" "));
}

/** Runs in the page. Gives how far the last cue is from its picture, in seconds, or nothing yet. */
function offsetOfSubtitles() {
  const { hls } = /** @type {any} */ (window);
  const cue = [...hls.media.textTracks].flatMap((track) => [...(track.cues ?? [])]).at(-1);
  const { start, sn } = hls.latestLevelDetails.fragments[0];
  return cue && { offset: cue.startTime - Number(cue.text) - (start - 2 * sn) };
}

/** @param {import("node:test").TestContext} t */
async function followThePage(t) {
  const workspace = await Workspace.open(t);
  await Machine.makeBridge(workspace);
  const records = [...PAGE.matchAll(/^(\S+)\. +A +192\.0\.2\.(\d+)$/gm)];
  await startDns(
    workspace,
    records.map(([, name, number]) => [name, `10.78.0.${number}`]),
  );
  await resolveAtBridge(workspace);
  const [pebble, packages] = await Promise.all([startPebble(workspace), makePackages(workspace)]);
  const desk = await Host.boot(workspace, 2);
  /** @type {Record<string, Host>} */
  const hosts = {};
  for (const [, name, number] of records.filter(([, name]) => !name.includes(".live."))) {
    const host = (hosts[name.split(".")[0]] = await Host.boot(workspace, Number(number)));
    await desk.mayLogIn(name, host);
  }
  for (const host of [desk, ...Object.values(hosts)])
    await host.run("cat >> /etc/ssl/certs/ca-certificates.crt", pebble.root);
  for (const [name, content] of Object.entries({ ...pebble.files, "tidewave.deb": packages.older }))
    await desk.run(`cat > ${name}; chmod +x ${name}`, content);
  const tidewave = (/** @type {string} */ command) =>
    desk.run(`tidewave ${command} --config fleet/cluster.toml`);

  const serveTheNewest = async () => {
    for (const [folder, sigalgs] of [["ec256"], ["rsa2048", "rsa_pss_rsae_sha256"]]) {
      const { serialNumber } = new X509Certificate(await desk.run(`cat ${folder}/certificates/*net.crt`));
      for (const name of ["edge1", "edge2", "router1", "router2"]) {
        const servername = "watch.live.example.net";
        const socket = connect({
          host: hosts[name].address,
          port: 443,
          servername,
          ca: pebble.root,
          sigalgs,
        });
        await once(socket, "secureConnect");
        assert.equal(socket.getPeerCertificate().serialNumber, serialNumber, `${folder} at ${name}`);
        socket.destroy();
      }
    }
  };

  const reader = new Reader(desk);
  await reader.type(/^install_everywhere$/m);
  await reader.type(/tidewave init/);
  await reader.type(/tidewave-origin@/);
  await reader.type(/certificates run/);
  await reader.type(/tidewave-join/);
  await serveTheNewest();
  await reader.type(/require_entry/);
  await reader.type(/tidewave-push@/);
  await until("the listener", async () => (await hosts.encoder.run("ss -uln")).includes(":9710"));
  const feed = await sendFeed(workspace, /PASSPHRASE=(.*)/.exec(await desk.run("cat push.conf"))?.[1] ?? "");
  await until("the feed", async () => {
    const shown = (await tidewave("status")) + (await hosts.encoder.run("tail /run/units/*/log"));
    assert.match(shown + feed.output, /^final +\S+ +4 +([3-9]|\d\d)/m);
    return true;
  }).catch((error) => assert.fail(error.cause));
  const [master] = /^https:.*entry=.+/m.exec(await reader.type(/tidewave entry/)) ?? assert.fail("no URL");

  const crowd = new Crowd(pebble.root);
  t.after(() => crowd.finish().catch(() => {}));
  await assert.rejects(crowd.get(master.split("?")[0]), { actual: 403 });
  for (let count = 0; count < VIEWERS; count++) await crowd.add(master);
  const player = await HlsJs.play(await openPage(t), master);
  const languages = "[hls.audioTracks, hls.subtitleTracks].map((tracks) => tracks.map(({ lang }) => lang))";
  assert.deepEqual(await player.page.evaluate(languages), [["eng", "por"], ["eng"]]);
  await player.page.evaluate("hls.audioTrack = 1; hls.subtitleTrack = 0");
  const { offset } = await until("subtitles", () => player.page.evaluate(offsetOfSubtitles));
  assert.ok(Math.abs(offset) < 0.2, `subtitles are ${offset} s from their picture`);

  /** A newcomer gets in, and the player goes on beyond its buffer. */
  const playOn = async () => {
    await crowd.add(master);
    const { audioBytes } = await player.state();
    assert.ok((await player.playFor(7)).audioBytes > audioBytes);
  };

  const takesCookies = async (/** @type {string} */ name) => {
    const url = master.replace("watch.live.example.net", hosts[name].address);
    const headers = { Origin: "https://www.example.net" };
    const reply = await ask(url, { ca: pebble.root, servername: "lisbon.live.example.net", headers });
    return reply.headers["access-control-allow-credentials"] === "true";
  };
  assert.ok(!(await takesCookies("edge1")));
  assert.match(await reader.type(/apply --diff/), /^\+web_origins[^]*9 of 9 nodes/m);
  assert.ok((await takesCookies("edge1")) && (await takesCookies("edge2")));

  const first = await desk.run("cat fleet/secrets/https.pem");
  await hosts.router2.run("systemctl stop tidewave-router@joined");
  assert.match(await reader.type(/certificates renew/), /3 of 4 nodes serve it/);
  assert.notEqual(await desk.run("cat fleet/secrets/https.pem"), first);
  await hosts.router2.run("systemctl start tidewave-router@joined");
  await serveTheNewest();
  await hosts.edge1.run("systemctl reload tidewave-edge@joined");
  await playOn();

  assert.match(await tidewave("status"), /Level 2\. .*0\.5\.99 on 9 nodes/);
  await desk.run("cat > tidewave.deb", packages.newer);
  assert.doesNotMatch(await reader.type(/tidewave restart/), /0\.5\.99 on/);
  await reader.type(/upgrade --finish/);
  assert.match(await tidewave("status --check"), /Level 3\./);
  await playOn();
  await crowd.finish();
  assert.deepEqual(reader.blocks, []);
  const { segments, longestWait, brokenConnections } = crowd;
  t.diagnostic(
    `${segments} segments, at most ${Math.round(longestWait)} ms apart; ${brokenConnections} retries`,
  );

  const key = (await desk.run("sed -n 3p fleet/secrets/https.key")).trim();
  for (const [name, host] of Object.entries(hosts)) {
    const holders = await host.run(`grep -rlF -e '${key}' /var/lib/tidewave* /etc/tidewave || true`);
    assert.equal(holders, /^(edge|router)/.test(name) ? "/var/lib/tidewave/secrets/https.key\n" : "", name);
  }
  const units = ["origin@origin-0", "shield@joined", "edge@joined", "router@joined", "push@final@main"];
  const verify = `systemd-analyze verify --man=no ${units.map((unit) => `tidewave-${unit}.service`).join(" ")}`;
  assert.doesNotMatch(await desk.run(verify), /tidewave/);
  const token = await hosts.edge1.run("cat /etc/tidewave/edge.token");
  await assert.rejects(
    hosts.edge1.run("tidewave-join edge https://shield1.example.net:9000"),
    /has no token/,
  );
  assert.equal(await hosts.edge1.run("cat /etc/tidewave/edge.token"), token);
}

const TITLE = "the production walk-through works, and its viewers play on";
if (process.env.TIDEWAVE_OWN_NETWORK) {
  test(TITLE, followThePage);
} else {
  const skip = !(canMakeNetworks() && canLayerFolders()) && "needs root, network namespaces and overlayfs";
  test(TITLE, { skip }, async (t) => {
    t.diagnostic(/\d+ segments.*/.exec(await runInOwnNetwork(t, import.meta.url))?.[0] ?? "");
  });
}
