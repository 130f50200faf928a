// An edge with and without the capabilities that the package's unit grants, in a network namespace of its own.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { test } from "node:test";

import { Operator, pidOf, printed } from "./support/operator.mjs";
import { freePorts, until } from "./support/process.mjs";

const BPF_PERFMON_AND_NET_ADMIN = (1n << 39n) | (1n << 38n) | (1n << 12n);

/** @param {string} task */
async function capabilitiesOf(task) {
  const status = await readFile(`/proc/${task}/status`, "utf8");
  return BigInt(`0x${/CapPrm:\s+(\w+)/.exec(status)?.[1]}`);
}

const granted = (await capabilitiesOf("self")) & BPF_PERFMON_AND_NET_ADMIN;
const skip = granted !== BPF_PERFMON_AND_NET_ADMIN && "needs root, to grant capabilities";

/**
 * A cluster's files, and a namespace to run it in.
 * @param {import("node:test").TestContext} t
 * @param {(file: string) => string} edit Changes cluster.toml.
 */
async function prepare(t, edit) {
  const operator = await Operator.begin(t);
  const network = operator.start("unshare --net sh -c 'ip link set lo up; echo made; exec sleep infinity'");
  await printed(network, /made/);
  const inside = `nsenter --net --target ${network.process.pid}`;
  await operator.run("tidewave init --dir . --edges 2 --base-port 0");
  const file = await readFile(operator.path("cluster.toml"), "utf8");
  await writeFile(operator.path("cluster.toml"), edit(file));
  const lacks = async () => {
    /** @type {Awaited<ReturnType<Operator["status"]>>} */
    const { nodes } = JSON.parse(await operator.run(`${inside} tidewave status --json`));
    const edge = nodes.find(({ name }) => name === "edge-0");
    assert.equal(edge?.state, "ready");
    return Object.keys(edge.figures).filter((name) => name.startsWith("lacks the acknowledgement filter"));
  };
  const isAttached = async () => /xdp/.test(await operator.run(`${inside} ip link show`));

  /** A socket is charged for its filter as for an option. */
  const filtersSockets = async () => {
    const port = /name = "edge-0"[^[]*\nport = (\d+)/.exec(file)?.[1];
    return /,o[1-9]/.test(await operator.run(`${inside} ss -Hltm sport = :${port}`));
  };

  return { operator, inside, lacks, isAttached, filtersSockets };
}

for (const capabilities of ["-all,+bpf,+perfmon,+net_admin", "-all"]) {
  test(`an edge that starts with ${capabilities} is the same after restarts`, { skip }, async (t) => {
    const { operator, inside, lacks, isAttached } = await prepare(t, (file) =>
      file.replace('name = "edge-0"', '$&\nnetwork_cards = "lo"'),
    );
    // With noroot, only ambient capabilities pass an exec, as for the unit's user.
    const limits = `--securebits +noroot --inh-caps ${capabilities} --ambient-caps ${capabilities}`;
    const up = operator.start(`${inside} setpriv ${limits} --no-new-privs tidewave up`);
    await printed(up, /nodes are ready/);

    const before = await lacks();
    assert.equal(/CAP_BPF/.test(before.join()), capabilities === "-all" && !/BTF/.test(before.join()));
    assert.equal(await isAttached(), capabilities !== "-all" && !/BTF/.test(before.join()));
    for (let restarts = 0; restarts < 2; restarts++) {
      await operator.run(`${inside} tidewave restart edge-0`);
      assert.deepEqual(await lacks(), before);
      assert.equal(await isAttached(), before.length === 0);
    }
    for (const pid of [pidOf(up, "edge-0"), pidOf(up, "edge-1")]) {
      for (const thread of await readdir(`/proc/${pid}/task`))
        assert.equal(await capabilitiesOf(`${pid}/task/${thread}`), 0n);
    }

    // It cannot have the direct transport now, so it must come back without.
    const file = await readFile(operator.path("cluster.toml"), "utf8");
    await writeFile(
      operator.path("cluster.toml"),
      file.replace('name = "edge-0"', '$&\ntransport = "direct"'),
    );
    await operator.run(`${inside} tidewave restart edge-0`);
    assert.match(
      await operator.run(`${inside} tidewave status || true`),
      /edge-0: uses the kernel's TCP.*(CAP_|BTF)/,
    );
    assert.deepEqual(await lacks(), before);

    // Paused, `up` does not start it again.
    up.process.kill("SIGSTOP");
    process.kill(pidOf(up, "edge-0"), "SIGKILL");
    await until("a killed edge to leave no program", async () => !(await isAttached())).finally(() =>
      up.process.kill("SIGCONT"),
    );
  });
}

test("as root, an edge with a public address takes no card unless it is named", { skip }, async (t) => {
  const { operator, inside, lacks, isAttached } = await prepare(t, (file) =>
    file.replaceAll('"127.0.0.1"', '"192.0.2.1"\nlisten = "::"\nadmin_listen = "::"'),
  );
  await operator.run(`${inside} ip address add 192.0.2.1/32 dev lo`);
  await printed(operator.start(`${inside} tidewave up`), /nodes are ready/);
  assert.match((await lacks()).join(), /root and `network_cards`/);
  assert.equal(await isAttached(), false);
});

for (const driver of ["ixgbe", "veth"]) {
  test(`by default, a card of ${driver} has the program only if that has been tried`, { skip }, async (t) => {
    const { operator, inside, lacks, isAttached, filtersSockets } = await prepare(t, (file) =>
      file.replaceAll('"127.0.0.1"', '"192.0.2.1"\nlisten = "::"\nadmin_listen = "::"'),
    );
    await operator.run(`${inside} ip link add card index 7 up type veth`);
    await operator.run(`${inside} ip address add 192.0.2.1/32 dev lo`);
    await writeFile(
      operator.path("posing.sh"),
      `mount -t tmpfs none /sys/class/net; (cd /sys/class/net; mkdir -p card/device; cd card
      echo 7 > ifindex; echo 1 > type; echo 0x1003 > flags; ln -s drivers/${driver} device/driver); exec "$@"`,
    );
    const posing = `${inside} unshare --mount sh -e posing.sh`;
    const capabilities = "-all,+bpf,+perfmon,+net_admin";
    const limits = `--securebits +noroot --inh-caps ${capabilities} --ambient-caps ${capabilities}`;
    await printed(operator.start(`${posing} setpriv ${limits} tidewave up`), /nodes are ready/);
    const isTried = driver === "veth";
    assert.equal(await isAttached(), isTried);
    for (const text of [(await lacks()).join(), await operator.run(`${posing} tidewave check`)])
      assert.equal(/not been tried with \w+, the driver of card/.test(text), !isTried, text);
    // The card takes the program of only one of the two edges.
    const lacksXdp = (await lacks()).length > 0;
    assert.equal(await filtersSockets(), lacksXdp);
    await operator.run(`${inside} tidewave restart edge-0`);
    assert.equal(await filtersSockets(), lacksXdp);
  });
}

test("a joining edge has given its capabilities up when it first calls a shield", { skip }, async (t) => {
  const operator = await Operator.begin(t);
  await operator.run("tidewave init --dir . --base-port 0");
  await operator.up();
  await operator.run("tidewave invite --site site-0 > main.token");
  const shield = createServer().listen(0, "127.0.0.1");
  t.after(() => shield.close());
  await once(shield, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (shield.address());
  const called = once(shield, "connection");
  operator.start(
    `tidewave edge --join http://127.0.0.1:${port} --token-file main.token --base-port ${await freePorts()}`,
  );
  const [call] = await called;
  t.after(() => call.destroy());
  const caller = /pid=(\d+)/.exec(
    await operator.run(`ss -Htnp sport = :${call.remotePort} dport = :${port}`),
  )?.[1];
  for (const thread of await readdir(`/proc/${caller}/task`))
    assert.equal((await capabilitiesOf(`${caller}/task/${thread}`)) & BPF_PERFMON_AND_NET_ADMIN, 0n);
});
