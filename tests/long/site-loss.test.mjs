// Three regions lose their busiest site or region in each way during the jump, and get it back.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { brokenPromises, rehearse } from "../end_to_end/support/rehearse.mjs";

const FATES = {
  "is killed": 'do = "kill"',
  "goes silent": 'do = "pause"',
  "is cut off": 'do = "drop"\nwith = "the rest"',
};

function expectAStallForEachOfItsViewersAtMost(t, result, output) {
  expectKnownIssue(t, "silent-site-stalls-all", result.figures.stalls, {
    wanted: (stalls) => stalls === 0,
    today: (stalls) => stalls <= result.figures.viewers_of_lost_sites,
  });
  assert.deepEqual(brokenPromises(result), [5], output);
  assert.ok(result.figures.lost_site_recovery_p99_ms <= 10_000, output);
}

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
      t.diagnostic(`${result.promises[4].measured}. ${result.summary}`);
      if (fate === "goes silent") expectAStallForEachOfItsViewersAtMost(t, result, output);
      else assert.deepEqual(brokenPromises(result), [], output);
      assert.ok(result.figures.viewers_of_lost_sites > 100, output);
      assert.ok(result.figures.bitrate_percent >= 60, output);
    });
  }
}

// The links keep a quarter more than they were carrying, and then get half as many viewers again.
const FULL_LINKS = `based_on = "base/three-regions"
overload = true
length = "70s"
fleet = { edges = 6, sites = 3 }
stream = { byte_scale = 0.1, side_channels = 0 }
audience = { curve = [["0s", 0], ["5s", 100], ["20s", 600]] }
step = [
  { at = "27s", do = "cap", on = "all edges", share = 1.25 },
  { at = "35s", do = "kill", on = "busiest region" },
]
`;

test("a lost region's viewers do not fit into the others' links, and are lowered", async (t) => {
  const workspace = await Workspace.open(t);
  await writeFile(workspace.path("scenario.toml"), FULL_LINKS);
  const { output, result } = await rehearse(workspace, [workspace.path("scenario.toml")]);
  t.diagnostic(`${result.promises[4].measured}; ${result.figures.bitrate_percent}% of the bitrate`);
  assert.deepEqual(brokenPromises(result), [], output);
  assert.ok(result.figures.substituted_segments > 0, output);
});
