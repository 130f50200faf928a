# Sessions outlived folders that were put back by hand

**Found by:** the author of [an earlier fix](restore-rewrites-entries.md), who held it impossible to fix. A design review saw that the proof assumed that sessions must survive a cold start.

**How it showed.** Every node was stopped, and all three folders went back to a backup. An older session then got other segments under numbers that it had seen.

**Cause.** Such a start looks exactly like one after a power cut, and only `tidewave restore` renamed the history that tokens carry.

**Fix.** An origin that joins doubts its history until one of these happens. Meanwhile it is not ready, and answers no shield.

- A shield calls that holds some of the timeline, and no more than the origins. It has outlived them, and would have seen the later entries.
- A voting peer that is not ahead has no doubt.
- An entry commits beyond all that were accepted before. A leader that doubts makes that a renaming, once all shields have called or 3 s have passed.

| Option | Outcome, by reasoning |
|---|---|
| A random epoch at each start, with older ones still valid | The backup knows the epoch of a session that began before it |
| Doubt until the name changes | A backup may hold an earlier renaming as a vote, and sessions have begun under that name since |
| Demand that a shield know the very newest entry | Shields lag a little, so a plain crash of the three origins would often end every session |

**Cost.** After a restart of all origins and all shields together, players get 403 and must load the master playlist again. So they must if no running shield reaches the starting origins within 3 s. A cold start with a shield down takes 3 s, not 1 s.

**Limit.** A shield that was cut off from before the backup until after the start vouches wrongly, if every other shield was stopped. That is the known issue `old-shield-vouches`.
The origins then have the same folders, and get the same calls, as after a power cut that took them and the other shields. So any rule treats both alike. We weighed two, and built neither:

| Rule | Outcome, by reasoning |
|---|---|
| Every shield must vouch | Sound. But a power cut of the origins and one shield would end every session, which `CutOffFromOne.*` forbids. That needs no operator's mistake |
| The shield must have heard the origins lately | Every longer outage would end the sessions, and a quick swap of folders would still pass |

`tidewave restore` does not depend on a shield.

**Tests.** `tests/end_to_end/cold-start.test.mjs`, `Starting.WithNoShieldToVouch*` and `Starting.AShieldThatHasRunThroughout*`. The last sweeps of `simulate` and of the outside check follow a cold start, so they now fetch the same segments with a new session.
