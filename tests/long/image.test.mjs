// Builds the image from Debian's mirror, and reads it. It starts no container: see journal/installing.md.
import assert from "node:assert/strict";
import { readFile, stat } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";

import { Operator } from "../end_to_end/support/operator.mjs";
import { ROOT, TIDEWAVE } from "../end_to_end/support/process.mjs";

const skip = process.getuid?.() !== 0 && "needs root, to unpack files with their owners";

test(
  "the image has the program and its libraries, and a user who owns only its volume",
  { skip },
  async (t) => {
    const operator = await Operator.begin(t);
    await operator.run(`${ROOT}packaging/install-needs ${ROOT}packaging/needs/image.txt`);
    await operator.run(`cpack --config ${dirname(TIDEWAVE)}/CPackConfig.cmake -B .`);
    await operator.run(`${ROOT}packaging/make-image tidewave_*.deb image.tar`);
    await operator.run("tar --extract --file image.tar --one-top-level=layout");
    const [, version] = (await operator.run("tidewave --version")).trim().split(" ");
    await operator.run(`umoci unpack --image layout:${version} bundle`);

    const { process: first, mounts } = JSON.parse(
      await readFile(operator.path("bundle/config.json"), "utf8"),
    );
    assert.deepEqual([first.user.uid, first.user.gid, first.args[0]], [900, 900, "/usr/bin/tidewave"]);
    assert.ok(mounts.some((/** @type {{destination: string}} */ one) => one.destination === first.cwd));
    assert.equal(await operator.run("find bundle/rootfs -user 900"), `bundle/rootfs${first.cwd}\n`);
    assert.ok((await stat(operator.path("bundle/rootfs/etc/ssl/certs/ca-certificates.crt"))).size > 0);
    assert.equal(await operator.run("find bundle/rootfs -name '*.deb'"), "");

    const libraries = await operator.run("find bundle/rootfs/usr/lib -name '*.so*'");
    const dynamic = await operator.run("readelf --dynamic bundle/rootfs/usr/bin/tidewave");
    const needed = [...dynamic.matchAll(/\(NEEDED\).*\[(.*)\]/g)].map(([, name]) => name);
    assert.ok(needed.includes("libssl.so.3"));
    for (const name of needed) assert.ok(libraries.includes(`/${name}\n`), name);
    assert.equal(libraries.includes("/libIPSec_MB.so.2\n"), process.arch === "x64");
    assert.match(await readFile(operator.path("bundle/rootfs/etc/debian_version"), "utf8"), /^12\./);
  },
);
