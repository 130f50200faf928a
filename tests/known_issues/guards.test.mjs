// The timed guards that scenarios.test.mjs lets some scenarios miss.
import assert from "node:assert/strict";

import { PUBLISH, UPLOAD, WAIT } from "../end_to_end/support/guards.mjs";
import { knownIssue } from "../end_to_end/support/known_issue.mjs";
import { Workspace } from "../end_to_end/support/process.mjs";
import { rehearse } from "../end_to_end/support/rehearse.mjs";

/** @param {import("node:test").TestContext} t @param {string} scenario @param {string[]} guards */
async function assertHeld(t, scenario, guards) {
  const { result } = await rehearse(await Workspace.open(t), [scenario, "--small"]);
  for (const { name, state, measured } of result.guards.filter(({ name }) => guards.includes(name)))
    assert.equal(state, "held", `${name}: ${measured}`);
}

knownIssue("slow-when-full", (t) => assertHeld(t, "share-greedy", [WAIT, PUBLISH]));
knownIssue("slow-start", (t) => assertHeld(t, "home-links", [WAIT]));
knownIssue("packager-moves-late", (t) => assertHeld(t, "origin-links", [UPLOAD, PUBLISH]));
