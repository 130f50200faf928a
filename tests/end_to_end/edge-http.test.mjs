// The HLS and HTTP features of an edge, on the wire.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect } from "node:http2";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, editAndReload, listed } from "./support/edge.mjs";
import { until } from "./support/process.mjs";
import { readPlaylist } from "./support/viewer.mjs";

/** @param {Buffer} bytes */
const reprDigest = (bytes) => `sha-256=:${createHash("sha256").update(bytes).digest("base64")}:`;

test("an edge's HTTP", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, init: ["--tls"] });
  const [edge] = cluster.edges;
  const master = cluster.masterUrl("match");
  const channel = await RandomChannel.start(cluster, "match", 20);
  const { playlist, segment, bytes } = await channel.join();

  await t.test("a segment has its checksum, ranges, conditions and HEAD", async () => {
    const whole = await ask(segment);
    assert.deepEqual(whole.body, bytes);
    assert.equal(whole.headers["content-type"], "video/mp2t");
    assert.equal(whole.headers["repr-digest"], reprDigest(bytes));
    assert.match(`${whole.headers["cache-control"]}`, /immutable/);

    const part = await ask(`${segment}?CMCD=bs`, { headers: { Range: "bytes=70000-" } });
    assert.deepEqual([part.status, part.headers["content-range"]], [206, "bytes 70000-99999/100000"]);
    assert.deepEqual(part.body, bytes.subarray(70000));
    assert.equal(part.headers["cache-status"], "tidewave; hit");
    await until("the CMCD report", () => edge.metric("tidewave_edge_cmcd_reports_total", "starved"));

    assert.equal((await ask(segment, { headers: { "If-None-Match": whole.headers.etag } })).status, 304);
    const head = await ask(segment, { method: "HEAD" });
    assert.deepEqual([head.headers["content-length"], head.body.length], ["100000", 0]);
  });

  await t.test("playlists are zipped on request, revalidated, and never cut into ranges", async () => {
    const plain = await ask(playlist, { headers: { Range: "bytes=5-9" } });
    assert.deepEqual([plain.status, plain.headers["content-type"]], [200, "application/vnd.apple.mpegurl"]);
    assert.equal(plain.headers["cache-control"], "no-cache");
    const headers = { "Accept-Encoding": "gzip" };
    const zipped = await ask(playlist, { headers });
    assert.deepEqual(gunzipSync(zipped.body), plain.body);
    assert.equal(zipped.headers["repr-digest"], reprDigest(zipped.body));
    assert.match(gunzipSync((await ask(master, { headers })).body).toString(), /^#EXTM3U/);
    assert.equal((await ask(playlist, { headers: { "If-None-Match": plain.headers.etag } })).status, 304);
  });

  await t.test("a second parser reads live, delta and rewind playlists", async () => {
    assert.equal((await readPlaylist(playlist)).segments.length, 15);
    assert.equal((await readPlaylist(`${playlist}?_HLS_skip=YES`)).segments.length, 6);
    const [rewind] = await listed(master.replace("master.m3u8", "rewind.m3u8"));
    assert.equal((await readPlaylist(rewind)).segments.length, 20);
    assert.deepEqual((await ask((await listed(rewind))[0])).body, channel.segments[0]);
  });

  await t.test("a blocking reload brings the segment that it names", async () => {
    const blocked = ask(`${playlist}?_HLS_msn=20`);
    await until("the reload to be held", () => edge.metric("tidewave_edge_waits_total", "next_segment"));
    await channel.publish();
    assert.match((await blocked).text, /^0-20-/m);
  });

  await t.test("playlists tell players the site's ceiling", async () => {
    await cluster.command("ceiling", "site-0", "800k");
    await until(
      "CMSD",
      async () => (await ask(playlist)).headers["cmsd-dynamic"] === '"tidewave";tidewave-ceiling=800',
    );
  });

  const ca = await readFile(cluster.workspace.path("cluster/secrets/authority.pem"));

  await t.test("every reply has CORS, errors too, and is the same over HTTP/2", async (t) => {
    const connection = connect(`${edge.entry.tls_url}`, { ca });
    t.after(() => connection.destroy());
    /** @type {[number, string, {method?: string, headers?: Record<string, string>}?][]} */
    const cases = [
      [200, master],
      [200, playlist, { headers: { "Accept-Encoding": "gzip" } }],
      [200, segment, { method: "HEAD" }],
      [204, segment, { method: "OPTIONS" }],
      [206, segment, { headers: { Range: "bytes=70000-" } }],
      [304, segment, { headers: { "If-None-Match": "*" } }],
      [400, `${playlist}?_HLS_msn=999`],
      [403, playlist.replace("/s/", "/s/x")],
      [404, cluster.masterUrl("nothing")],
      [405, master, { method: "DELETE" }],
      [413, master, { method: "POST", headers: { "Content-Length": "2000" } }],
      [416, segment, { headers: { Range: "bytes=100000-" } }],
      [431, master, { headers: { Cookie: "x".repeat(17_000) } }],
    ];
    for (const [status, url, options] of cases) {
      const reply = await ask(url, options);
      const stream = connection.request(
        { ":path": url.replace(edge.url, ""), ":method": options?.method ?? "GET", ...options?.headers },
        { endStream: status !== 413 },
      );
      const [headers] = await once(stream, "response");
      assert.deepEqual([reply.status, reply.headers["access-control-allow-origin"]], [status, "*"]);
      assert.deepEqual([headers[":status"], headers["access-control-allow-origin"]], [status, "*"]);
      // Each master is a new session.
      if (url !== master) assert.deepEqual(await buffer(stream), reply.body);
    }
  });

  await t.test("a session goes on over HTTPS, and a bad certificate on reload changes nothing", async () => {
    const secure = segment.replace(edge.url, `${edge.entry.tls_url}`);
    assert.deepEqual((await ask(secure, { ca })).body, bytes);
    await assert.rejects(
      editAndReload(cluster, "secrets/https.pem", () => "spoilt"),
      /https\.pem/,
    );
    assert.deepEqual((await ask(secure, { ca })).body, bytes);
  });
});

test("an edge on four loops makes one fetch, and logs no secret", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const [edge] = cluster.edges;
  const text = await readFile(cluster.config, "utf8");
  await writeFile(cluster.config, text.replace("loops = 1", "loops = 4\naccess_log = true"));
  const { playlist, segment, bytes } = await (await RandomChannel.start(cluster)).join();
  await edge.restart();

  const replies = await Promise.all(
    Array.from({ length: 40 }, (_, index) => ask(`${segment}?entry=secret${index}`)),
  );
  for (const reply of replies) assert.deepEqual(reply.body, bytes);
  assert.equal(
    replies.filter((reply) => reply.headers["cache-status"] === "tidewave; fwd=uri-miss").length,
    1,
  );

  await until("the access log", () => edge.log.split('"message":"request"').length > replies.length);
  const token = playlist.split("/s/")[1].split("/")[0];
  assert.ok(edge.log.includes(token.slice(0, 20)) && !edge.log.includes(token.slice(-20)));
  assert.doesNotMatch(edge.log, /secret\d/);
});
