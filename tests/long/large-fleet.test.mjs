// The fleet benchmark fails unless the origins wait for every far site, and its viewer gets every segment.
import assert from "node:assert/strict";
import { test } from "node:test";

import { TIDEWAVE, Workspace } from "../end_to_end/support/process.mjs";

test("origins and a shield serve the stand-ins of 300 far sites", async (t) => {
  const workspace = await Workspace.open(t);
  const size = ["--sites=300", "--shields=12", "--channels=20", "--seconds=4"];
  const output = await workspace.start([TIDEWAVE, "bench-fleet", ...size]).finished();
  assert.match(output, /^fleet\.failed_probes 0$/m);
});
