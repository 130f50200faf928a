// A low-latency viewer has 2.6 s to spare, and these faults take the longest to get round.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { expectKnownIssue, playUntilShown } from "../end_to_end/support/known_issue.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { brokenPromises, rehearse } from "../end_to_end/support/rehearse.mjs";

const SCENARIO = `title = "Half the audience has low latency"
length = "40s"
overload = true
fleet = { shields = 2, edges = 6, sites = 2 }
stream = { byte_scale = 0.1, side_channels = 0 }
audience = { curve = [["0s", 0], ["8s", 240]], low_latency = 0.5 }

[[step]]
at = "20s"
for = "12s"
`;

async function stallsForEachViewer(t, step) {
  const workspace = await Workspace.open(t);
  await writeFile(workspace.path("scenario.toml"), SCENARIO + step);
  const { output, result } = await rehearse(workspace, [workspace.path("scenario.toml")]);
  assert.deepEqual(brokenPromises(result), result.figures.stalls > 0 ? [5] : [], output);
  assert.equal(result.figures.stalls, result.figures.low_latency_stalls, output);
  return result.figures.low_latency_stalls / result.figures.low_latency_viewers;
}

for (const [fate, action] of Object.entries({ "goes silent": "pause", "is cut off": "drop" })) {
  test(`no low-latency viewer stalls when an edge ${fate}`, async (t) => {
    assert.equal(await stallsForEachViewer(t, `do = "${action}"\non = "busiest edge"`), 0);
  });
}

test("no low-latency viewer stalls when a site's uplink halves", async (t) => {
  const play = (run) =>
    stallsForEachViewer(run, 'do = "cap"\non = "last site"\ndirection = "in"\nshare = 0.5');
  const shows = (stalls) => stalls > 0;
  expectKnownIssue(t, "low-latency-stalls", await playUntilShown(t, play, { shows, atMost: 8 }), {
    wanted: (runs) => !runs.some(shows),
    // Twice the most that was seen. See journal/bugs/low-latency-stalls.md.
    today: (runs) => Math.max(...runs) <= 4.8,
  });
});
