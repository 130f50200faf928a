import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";

import { Operator } from "./support/operator.mjs";
import { TIDEWAVE } from "./support/process.mjs";

test("the package holds a program that stands alone, and a unit for each role", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run(`cpack --config ${dirname(TIDEWAVE)}/CPackConfig.cmake -B ${operator.folder}`);
  await operator.run("dpkg-deb --extract tidewave_*.deb root");
  assert.match(await operator.run("dpkg-deb --field tidewave_*.deb Depends"), /libssl3/);
  assert.match(await operator.run("root/usr/bin/tidewave --version"), /^tidewave \d+\.\d+\.\d+\n$/);
  assert.match(await operator.run("root/usr/bin/tidewave rehearse --list"), /kick-off/);
  assert.match(await operator.run("cat root/usr/share/doc/tidewave/notices/hls.js"), /Apache License/);
  assert.match(await operator.run("cat root/usr/share/doc/tidewave/notices/libcli11-dev"), /Cincinnati/);

  for (const role of ["origin", "shield", "edge", "router"]) {
    const unit = await readFile(
      operator.path(`root/usr/lib/systemd/system/tidewave-${role}@.service`),
      "utf8",
    );
    assert.match(unit, new RegExp(`^ExecStart=/usr/bin/tidewave ${role} --config \\S+ --name %i$`, "m"));
    assert.deepEqual(unit.match(/^ReadWritePaths.*/gm), ["ReadWritePaths=/var/lib/tidewave"]);
  }
});
