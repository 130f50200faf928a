// A segment uses three shields' links, so among many narrow ones its first pieces alone can jam those.
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { expectKnownIssue, playUntilShown } from "../end_to_end/support/known_issue.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { rehearse } from "../end_to_end/support/rehearse.mjs";

const SCENARIO = `title = "Twelve shields of four sites keep half of what each was sending"
length = "36s"
overload = true
fleet = { shields = 12, edges = 28, sites = 4 }
stream = { byte_scale = 0.1, side_channels = 2 }
audience = { curve = [["0s", 0], ["10s", 500]] }

[[step]]
at = "16s"
do = "cap"
on = "all shields"
share = 0.5
for = "14s"
`;

/** @param {import("node:test").TestContext} t */
async function countStalls(t) {
  const workspace = await Workspace.open(t);
  await writeFile(workspace.path("scenario.toml"), SCENARIO);
  const { result } = await rehearse(workspace, [workspace.path("scenario.toml")]);
  return result.figures.stalls;
}

// A quarter to two thirds of runs have stalls. At a quarter, 32 runs have none once in 10,000 times, and
// at two thirds, 31 or more have some less often than that.
test("nobody stalls when the links of many shields are halved", async (t) => {
  const shows = (/** @type {number} */ stalls) => stalls > 0;
  expectKnownIssue(
    t,
    "many-narrow-shields",
    await playUntilShown(t, countStalls, { shows, atLeast: 32, atMost: 32 }),
    {
      wanted: (runs) => !runs.some(shows),
      // The worst runs seen had 750 stalls.
      today: (runs) => {
        const stalled = runs.filter(shows).sort((a, b) => a - b);
        const median = stalled[stalled.length >> 1];
        return stalled.length < 31 && median <= 750 && stalled.filter((stalls) => stalls > 1000).length < 3;
      },
    },
  );
});
