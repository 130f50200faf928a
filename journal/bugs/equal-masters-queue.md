# A packager took up to 5 s to move between distant origins

**Found by:** our rehearsals with origins 70 ms apart, as `packager-moves-late`. With one origin paused, an upload took 4.1 s and viewers stalled.

**Wrong guess.** We had put it down to the packager's 0.6 s being shorter than a change of leader. A trace showed a sound origin taking over 600 ms for a master, and 217 ms for a segment at the same time.

**Cause.** Each rendition that moves sends the master first. Uploads to one path are committed in order, so six equal masters took six commits in a row. The later renditions timed out, and went round all origins again.

**Fix.** A master that equals the one under way shares its commit. Other files do so only in a backlog, as their repeats can show a restart.

**Tests.** `EmptyQueue.EqualMastersShareACommitAndKeepTheirOrderWithOthers`. In `FarOrigins.OneThatSendsToOneLosesNothing` the longest waits fell from 1,670 to 2,278 ms to 1,076 to 1,306 ms, of which 600 are the packager's own timeout. Its limit is now 1.5 s, not 2.5.

On real processes the slowest upload then took 1.7 s, with no stall, in one run. Another, on three cores that browsers and stress tests also filled, fell ever further behind.
That did not recur in one run beside 15 spinning processes, after [the second fix for uneven syncs](uneven-syncs.md#busy-origins-still-fell-behind): the slowest upload took 1.2 s.

Virtual time shows one way to it that remains. If every publish needs over 0.6 s, the rehearsal's packager spends 0.6 s at each origin for every segment before it waits longer.
With syncs of up to 300 ms it was 65 s behind after 30 segments, while one that sends to all three stayed under 2 s. `OriginsThatNeedLongerThanTheTimeout.*` is expected to fail.
A packager could remember its longer timeout. We left ours, as it is the workload of the fault tests.

**Left,** under the same name: the move still takes over the 1 s of the guard.

That test first measured only segments from number 20 on, and gave zero when none of those was acknowledged. In ten seeds that happened once with 0.4.0, and three times after unrelated changes of timing. Both acknowledged 20 to 90 of 180 segments.
It now measures all segments, and demands of the packager with three copies that every one is listed.
