// Segments that are listed when a link shrinks must still pass it: 2 s of media take 2 s / share.
import assert from "node:assert/strict";

import { knownIssue } from "../end_to_end/support/known_issue.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { brokenPromises, rehearseWithShare } from "../end_to_end/support/rehearse.mjs";

knownIssue("narrow-uplink", async (t) => {
  const { result } = await rehearseWithShare(await Workspace.open(t), "site-uplink", 0.3);
  assert.equal(result.figures.stalls, 0);
});

knownIssue("narrow-uplink", async (t) => {
  for (const name of ["site-uplink", "shield-links"]) {
    const { result } = await rehearseWithShare(await Workspace.open(t), name, 0.5);
    assert.deepEqual(brokenPromises(result), []);
  }
});
