// Nodes behind nginx and HAProxy. Viewers come from 127.0.0.7, and the proxies from 127.0.0.2 and 127.0.0.3.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, accessLog, ask, listed, urlsIn } from "./support/edge.mjs";
import { freePort, until } from "./support/process.mjs";

/**
 * In front of a node, with connections to it that clients take turns on.
 * @param {Cluster} cluster
 * @param {number} port
 */
async function startNginx({ workspace, edges }, port, node = edges[0]) {
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((use) => `${use}_temp_path tmp;`);
  await writeFile(
    workspace.path("nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
     http { access_log off; proxy_buffering off; ${folders.join(" ")}
       upstream edge { server ${new URL(node.url).host}; keepalive 4; }
       server { listen 127.0.0.1:${port};
         location / { proxy_pass http://edge; proxy_bind 127.0.0.2; proxy_http_version 1.1;
           proxy_set_header Connection ""; proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; }
         location /ingest/bare { proxy_pass http://edge; proxy_bind 127.0.0.2; } } }\n`,
  );
  workspace.start(["/usr/sbin/nginx", "-e", "stderr", "-p", workspace.path(""), "-c", "nginx.conf"]);
}

test("the client's address comes through trusted proxies, and cannot be forged", async (t) => {
  const settings =
    'access_log = true\ntrusted_proxies = "127.0.0.2"\nproxy_protocol_from = "127.0.0.3/32, fd00::/8"';
  const cluster = await Cluster.start(t, {
    shields: 1,
    init: ["--tls"],
    prepare: async ({ config }) =>
      writeFile(config, (await readFile(config, "utf8")).replace("loops = 1", `loops = 1\n${settings}`)),
  });
  const { workspace } = cluster;
  const [edge] = cluster.edges;
  const { segment, bytes } = await (await RandomChannel.start(cluster)).join();
  const [plain, secure] = [edge.url, `${edge.entry.tls_url}`].map((url) => new URL(url).host);
  const [nginx, v1, v2] = await Promise.all([freePort(), freePort(), freePort()]);

  await startNginx(cluster, nginx);
  await writeFile(
    workspace.path("haproxy.cfg"),
    `global\n maxconn 100\n nbthread 1\ndefaults\n mode tcp\n timeout connect 9s\n timeout client 9s\n timeout server 9s
     listen v1\n bind 127.0.0.1:${v1}\n server edge ${plain} source 127.0.0.3 send-proxy check
     listen v2\n bind 127.0.0.1:${v2}\n server edge ${secure} source 127.0.0.3 send-proxy-v2 proxy-v2-options crc32c\n`,
  );
  workspace.start(["/usr/sbin/haproxy", "-db", "-f", workspace.path("haproxy.cfg")]);

  const options = {
    localAddress: "127.0.0.7",
    rejectUnauthorized: false,
    headers: { "X-Forwarded-For": "192.0.2.66" },
  };
  const entryPoints = [
    edge.url,
    `http://127.0.0.1:${nginx}`,
    `http://127.0.0.1:${v1}`,
    `https://127.0.0.1:${v2}`,
  ];
  for (const entryPoint of entryPoints) {
    const master = await until(entryPoint, () => ask(`${entryPoint}/live/match/master.m3u8`, options));
    assert.equal(master.status, 200, entryPoint);
    assert.deepEqual((await ask(segment.replace(edge.url, entryPoint), options)).body, bytes);
  }
  const clients = () => accessLog(edge).flatMap(({ client }) => (client === "127.0.0.1" ? [] : client));
  await until("the access log", () => clients().length >= 2 * entryPoints.length);
  assert.deepEqual(clients(), Array(2 * entryPoints.length).fill("127.0.0.7"));
  assert.equal(await edge.metric("tidewave_edge_malformed_requests_total"), 0);
});

test("a viewer whose TLS ends at a balancer is not sent to plain HTTP", async (t) => {
  const cluster = await Cluster.start(t, {
    shields: 1,
    init: ["--tls", "--routers", "1"],
    prepare: async ({ config }) =>
      writeFile(
        config,
        (await readFile(config, "utf8")).replace(
          "[router]",
          '[router]\nproxy_protocol_from = "127.0.0.3/32"',
        ),
      ),
  });
  await RandomChannel.start(cluster);
  const { workspace } = cluster;
  const router = cluster.routers[0].url;
  const port = await freePort();
  const certify =
    "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=front -keyout front.pem.key -out front.pem";
  await workspace.start(certify.split(" ")).finished();
  await writeFile(
    workspace.path("haproxy.cfg"),
    `global\n maxconn 100\n nbthread 1\ndefaults\n mode tcp\n timeout connect 9s\n timeout client 9s\n timeout server 9s
     listen front\n bind 127.0.0.1:${port} ssl crt front.pem\n server router ${new URL(router).host} source 127.0.0.3 send-proxy-v2-ssl\n`,
  );
  workspace.start(["/usr/sbin/haproxy", "-db", "-f", workspace.path("haproxy.cfg")]);

  const sentTo = (base, options) =>
    until(base, async () => (await ask(`${base}/live/match/master.m3u8`, options)).headers.location);
  assert.match(await sentTo(router, {}), /^http:/);
  assert.match(await sentTo(`https://127.0.0.1:${port}`, { rejectUnauthorized: false }), /^https:/);
  assert.match(await sentTo(router, { headers: { Forwarded: "for=192.0.2.1;proto=https" } }), /^https:/);
});

test("behind nginx a numbered restart goes on air, and a URL with no number is refused", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const port = await freePort();
  await startNginx(cluster, port, cluster.origins[0]);
  const put = (/** @type {string} */ path, /** @type {string} */ body) =>
    fetch(`http://127.0.0.1:${port}/ingest/${path}`, {
      method: "PUT",
      headers: { Authorization: `Bearer ${cluster.token}` },
      body,
    });
  let content = "first start";
  const begin = async (/** @type {string} */ folder) => {
    await until("nginx", async () => (await put(`${folder}/0.ts`, content)).status < 500);
    return (await put(`${folder}/v.m3u8`, "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n")).status;
  };
  const statuses = [await begin("plain"), await begin("bare"), await begin("named@main.1")];
  await sleep(4500);
  content = "restart";
  statuses.push(await begin("plain"), await begin("bare"), await begin("named@main.2"));
  assert.deepEqual(statuses, [400, 400, 200, 400, 400, 200]);
  for (const channel of ["named"]) {
    const url = `${cluster.edges[0].url}/live/${channel}/master.m3u8`;
    const segments = await until(channel, async () => {
      const all = await listed(urlsIn((await ask(url)).text, url)[0]);
      return all.length > 1 && all;
    });
    const contents = await Promise.all(segments.map(async (segment) => (await ask(segment)).text));
    assert.deepEqual(contents, ["first start", "restart"]);
  }
});

test("viewers who share nginx's connections to an edge each take a place", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1, edges: 1, init: ["--edge-max-viewers", "20"] });
  await RandomChannel.start(cluster);
  const port = await freePort();
  await startNginx(cluster, port);
  const url = `http://127.0.0.1:${port}/live/match/master.m3u8`;
  // A GET would book a place and never play, after which a booking counts as less than a whole viewer.
  await until("nginx", async () => (await ask(url, { method: "HEAD" })).status === 200);

  /** @type {string[]} */
  const playlists = [];
  const play = async (/** @type {string} */ playlist) => ask((await listed(playlist)).at(-1) ?? "");
  for (let viewer = 0; viewer < 100; viewer++) {
    const master = await ask(url);
    if (master.status === 200) playlists.push(urlsIn(master.text, url)[0]);
    await Promise.all(playlists.map(play));
  }
  assert.equal(playlists.length, 17);
});
