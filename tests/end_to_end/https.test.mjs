// Real players watch through HTTPS, while its certificate is replaced.
import assert from "node:assert/strict";
import { test } from "node:test";

import { HlsJs, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { FfmpegPlayer, documentedCommand, words } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

test("curl, ffmpeg and Chromium play through HTTPS and a new certificate", async (t) => {
  const [cluster, page] = await Promise.all([Cluster.start(t, { init: ["--tls"] }), openPage(t)]);
  const { workspace } = cluster;
  const [edge] = cluster.edges;
  const secret = (/** @type {string} */ name) => workspace.path(`cluster/secrets/${name}`);
  const hosts = cluster.origins.map((origin, index) => [`ORIGIN${index}`, new URL(origin.url).host]);
  workspace.start(await documentedCommand("docs/encoders.md", "ffmpeg, MPEG-TS"), {
    TOKEN: cluster.token,
    ...Object.fromEntries(hosts),
  });
  await (await Session.join(cluster.masterUrl("match"))).watchMore(2);

  const master = `${edge.entry.tls_url}/live/match/master.m3u8`;
  const curl = (/** @type {string} */ authority) =>
    workspace
      .start([...words("curl -sSf --noproxy * -w %{http_version} --cacert"), authority, master])
      .finished();
  assert.match(await curl(secret("authority.pem")), /^#EXTM3U[^]*\n2$/);
  const ffmpeg = new FfmpegPlayer(workspace, master);
  const hlsJs = await HlsJs.play(page, master);
  await ffmpeg.playFor(1);

  const renew = words(`openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=renewed
    -addext subjectAltName=IP:127.0.0.1`);
  await workspace.start([...renew, "-out", secret("https.pem"), "-keyout", secret("https.key")]).finished();
  edge.child?.process.kill("SIGHUP");
  await until("the new certificate", () => curl(secret("https.pem")));
  await Promise.all([hlsJs.playFor(8), ffmpeg.playFor(8)]);
  assert.equal(await edge.metric("tidewave_edge_malformed_requests_total"), 0);
});
