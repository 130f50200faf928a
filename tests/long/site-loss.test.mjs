// Three regions lose their busiest site or region in each way during the jump, and get it back.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Workspace } from "../end_to_end/support/process.mjs";
import { brokenPromises, rehearse } from "../end_to_end/support/rehearse.mjs";

const FATES = {
  "is killed": 'do = "kill"',
  "goes silent": 'do = "pause"',
  "is cut off": 'do = "drop"\nwith = "the rest"',
};

for (const what of ["site", "region"]) {
  for (const [fate, action] of Object.entries(FATES)) {
    test(`the busiest ${what} ${fate}`, async (t) => {
      const workspace = await Workspace.open(t);
      const file = workspace.path("scenario.toml");
      await writeFile(
        file,
        `based_on = "base/three-regions"\n[[step]]\nat = "25s"\nfor = "18s"\non = "busiest ${what}"\n${action}\n`,
      );
      const { output, result } = await rehearse(workspace, [file]);
      assert.deepEqual(brokenPromises(result), [], output);
      assert.ok(result.figures.viewers_of_lost_sites > 100, output);
      assert.ok(result.figures.bitrate_percent >= 60, output);
    });
  }
}
