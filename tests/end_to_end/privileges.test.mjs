// An edge with and without the capabilities that the package's unit grants.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { Operator, printed } from "./support/operator.mjs";

const BPF_AND_PERFMON = (1n << 39n) | (1n << 38n);

/** @param {string} process */
async function capabilitiesOf(process) {
  const status = await readFile(`/proc/${process}/status`, "utf8");
  return BigInt(`0x${/CapPrm:\s+(\w+)/.exec(status)?.[1]}`);
}

const granted = (await capabilitiesOf("self")) & BPF_AND_PERFMON;
const skip = granted !== BPF_AND_PERFMON && "needs root, to grant CAP_BPF and CAP_PERFMON";

for (const capabilities of ["-all,+bpf,+perfmon", "-all"]) {
  test(`an edge that starts with ${capabilities} is the same after restarts`, { skip }, async (t) => {
    const operator = await Operator.begin(t);
    await operator.run("tidewave init --dir . --edges 2 --base-port 0");
    // With noroot, only ambient capabilities pass an exec, as for the unit's user.
    const limits = `--securebits +noroot --inh-caps ${capabilities} --ambient-caps ${capabilities}`;
    const up = operator.start(`setpriv ${limits} --no-new-privs tidewave up`);
    await printed(up, /nodes are ready/);
    const lacks = async () => {
      const edge = (await operator.status()).nodes.find(({ name }) => name === "edge-0");
      assert.equal(edge?.state, "ready");
      return Object.keys(edge.figures).filter((name) => name.startsWith("lacks the acknowledgement filter"));
    };

    const before = await lacks();
    assert.equal(/CAP_BPF/.test(before.join()), capabilities === "-all" && !/BTF/.test(before.join()));
    for (let restarts = 0; restarts < 2; restarts++) {
      await operator.run("tidewave restart edge-0");
      assert.deepEqual(await lacks(), before);
    }
    const children = await readFile(`/proc/${up.process.pid}/task/${up.process.pid}/children`, "utf8");
    for (const pid of children.trim().split(" ")) {
      if ((await readFile(`/proc/${pid}/cmdline`, "utf8")).includes("\0edge\0"))
        assert.equal(await capabilitiesOf(pid), 0n);
    }
  });
}
