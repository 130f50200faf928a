# Sessions ended when the origins restarted and their link to the shields was late

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The three origins lost power, and came back 6 s before their link to the shields. No folder was damaged, and no shield or edge had stopped. Every session got 403.

**Cause.** Origins that all start [rename the history](sessions-outlive-a-restore.md) unless a running shield vouches for their folders. They wait only 3 s for one, as they take no uploads meanwhile.

**Fix.** They still rename after 3 s, but a session ends only when a shield is given the new name. So they hold it back for up to 3 s from the first shield's call.
If a shield vouches by then, on the same evidence as at the start, one more entry gives the history its old name back (`src/origin/consensus/late_witness.h`).

| Option | Outcome, by reasoning |
|---|---|
| Wait for a shield without limit | Uploads are refused while the shields are away, and an encoder that does not retry loses them |
| Take uploads under the old name, and rename later if need be | The doubt would have to be stored. Otherwise old folders that have grown past a shield's position, and restart again, are vouched for |
| Rename, and take it back | Chosen. If a second fault makes the origins forget, sessions end, which is safe |

**Cost.** One optional field in an entry, and two in the origins' messages. If the origins start long before the shields, and one shield stays down, the others get the timeline 3 s later.

**Limit.** Sessions still ended if an origin joined late or restarted again, so the doubt is now [kept in the log](staggered-origins-end-sessions.md).

**Tests.** `CutOffFromOne.*` and `CutOffAtTheStart.*`.
