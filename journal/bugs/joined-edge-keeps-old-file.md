# Joined edges kept an old file when a change came by restarts

**Found by** independent testers (models) of the operator's tools.

**How it showed.** A channel was made free by a reload, and paid again while the fleet was stopped. Joined edges went on serving it with no token, and no new edge could join. A restart beside a dead shield did the same.

**Cause.** Nothing in a file told which of two is the later, so a shield that started with another looked like one with an old disk.

**Fix.** `export` numbers the text, by the operator's clock and never lower than the last, and writes the number and the text's checksum to `edition` in each shield's folder.
The log keeps the highest. A shield with a higher number names the newest file at once, and one that starts with a lower one never does, even if the log has not seen that file.
On one machine there are no copies, so the number is the time of the file's last change.
`reload` raises the log's number to that of the last export, so an export that never ran cannot return, and lowers one that lies in the future.
At first the same text kept its number. An independent tester (a model) of the fix found that it then could not undo an edit that was never exported.

**Not chosen.** [Believing every start](joined-edge-goes-back.md) was built first, and [let an old disk free a paid channel](old-disk-becomes-newest.md).
Taking a file that all shields report trusts old disks at all of them, and fails beside a dead one. A copy's own date is new when an old file is copied back.

**Tests.** The three tests of editions in `src/node/join/join_test.cc`, and "an edit that is undone in a stopped fleet" in `tests/end_to_end/joining-edges.test.mjs`.

**Cost.** One small file for each shield, and a stored field. No request's path changes. Once folders are copied out, one shield's restart gives joined edges the new file ahead of the reload.

## A file that was never exported

Such a file has no number, so a shield that was restarted with it looked like one with an old disk, and joined edges kept theirs. In a folder from `init --hosts`, a shield now refuses it, and names `tidewave export`.
It refuses a reload too, as it would otherwise run on a file with which it could not start after a crash. A folder with no `edition` is refused alike, or the fault would stay in every fleet that is older than that file.
The first test of `tests/end_to_end/cautions.test.mjs` covers these.

## How it ended

A cluster that was spread over machines by hand has no exports, so a file that reached its shields by restarts never reached joined edges. [Editions in the log](../applying-settings.md) replaced all of the above, the shield's refusal too.
Joined edges now take the file only from the log, and `tidewave apply` puts it there whatever the shields' folders hold. Nothing can sign a file that is only put on shields, so until then `status` reports each node that differs.
The tests are `Joining.AnAppliedFileReachesTheEdgesWhateverTheShieldsFoldersHold` and `Joining.SoDoesOneBesideADeadShield`.
