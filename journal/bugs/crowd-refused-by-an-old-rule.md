# In the first second of a cut, an edge refused a crowd by an old rule

**Found by** the author of [the fix for single viewers](refused-by-an-old-rule.md).

**How it showed.** A channel was made free just as an edge was cut off. Of 100 viewers who came at once, 68 got 403, which players take for final.

**Cause.** A loop holds only 32 refusals until it knows the newest rules, as strangers would otherwise take all its connections in an outage. If its last refresh was under a second old, it judged the rest at once.

**Fix.** None is judged early now. Another 1,024 may wait while that refresh is under a second old. Those, if no refresh comes, and any beyond them are sent to another site or get 503 with `Retry-After`.

**Not chosen.** A 503 for all beyond the 32 is simpler, but a sound edge would then give it to most of a crowd that is blacked out.

**Tests.** `CrowdAtEdge.*`. The first takes the place of the expected failure.

**Cost.** Refusals beyond the 32 now also wait for a refresh, and are checked twice. That was not timed. Requests that are allowed do not come this way.
