// Pebble, which is Let's Encrypt's ACME server for tests, and its DNS server. Both listen on the test's bridge.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";

import { Authority } from "./authority.mjs";
import { ask } from "./edge.mjs";
import { BRIDGE_ADDRESS } from "./lan.mjs";
import { Operator } from "./operator.mjs";
import { until } from "./process.mjs";

const DNS_API = `http://${BRIDGE_ADDRESS}:8055`;

/** @param {import("./process.mjs").Workspace} workspace @param {string[][]} records Each a name and an address. */
export async function startDns(workspace, records) {
  const unused = ["http01", "https01", "tlsalpn01", "defaultIPv4", "defaultIPv6"].map((name) => `-${name}=`);
  const ports = [`-dns01=${BRIDGE_ADDRESS}:53`, `-management=${BRIDGE_ADDRESS}:8055`];
  workspace.start(["pebble-challtestsrv", ...ports, ...unused]);
  await until("the DNS server", () => ask(DNS_API));
  for (const [host, address] of records) {
    const body = JSON.stringify({ host, addresses: [address] });
    assert.ok((await fetch(`${DNS_API}/add-a`, { method: "POST", body })).ok);
  }
}

/**
 * Its certificates last 20 days, so lego always renews them. Gives its root, and what points lego at it.
 * @param {import("./process.mjs").Workspace} workspace
 */
export async function startPebble(workspace) {
  await (await Authority.make(new Operator(workspace))).issue("pebble", [BRIDGE_ADDRESS]);
  const pebble = {
    listenAddress: `${BRIDGE_ADDRESS}:14000`,
    managementListenAddress: `${BRIDGE_ADDRESS}:15000`,
    certificate: "pebble.chain",
    privateKey: "pebble.key",
    certificateValidityPeriod: 20 * 86400,
  };
  await writeFile(workspace.path("pebble.json"), JSON.stringify({ pebble }));
  workspace.start(["pebble", "-config", "pebble.json", "-dnsserver", `${BRIDGE_ADDRESS}:53`], {
    PEBBLE_VA_NOSLEEP: "1",
    PEBBLE_WFE_NONCEREJECT: "0",
  });
  const ca = await readFile(workspace.path("root.pem"), "utf8");
  const { text } = await until("Pebble", () =>
    ask(`https://${pebble.managementListenAddress}/roots/0`, { ca }),
  );
  const files = {
    "pebble.pem": ca,
    "set-record": `#!/bin/sh
      [ "$1" = present ] && action=set || action=clear
      curl -fsS -d "{\\"host\\": \\"$2\\", \\"value\\": \\"$3\\"}" ${DNS_API}/$action-txt`,
    "acme.conf": `LEGO_OPTIONS="--server https://${pebble.listenAddress}/dir --dns exec --dns.disable-cp"
      export LEGO_CA_CERTIFICATES=pebble.pem EXEC_PATH=./set-record EXEC_POLLING_INTERVAL=1`,
  };
  return { root: text, files };
}
