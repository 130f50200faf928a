# One lost key frame ended lowering for the rest of the event

**Found by** an independent tester (a model). One variant's input lost 0.2 s with a key frame. It had one segment of 4 s, and a ceiling that was set later lowered nobody.

**Cause.** A track's number is its last plus one, so that variant stayed one behind its ladder. Lowering and stand-ins need equal numbers.

**Fix.** If a variant is level with its ladder, and its segment covers exactly two or more of the ladder's, those stand in for it. It waits up to 0.8 s for the ladder to show that. A second long segment in a row is listed as it is, since the variant is then cut otherwise on purpose.

| Option | Result |
|---|---|
| List it, and add a gap of no length | Not built. Some players stop at a gap, and a lowered playlist could splice neither entry |
| Let lowering go by time, and not by number | Not built. A session's numbers could then not be the same on every edge and under every ceiling |

**A wrong step.** The second stand-in is due at once, as the variant's own segment of that time has been passed. The first form of that rule allowed the usual 100 ms, and so replaced a segment of 40 ms that was only late. `Splices.OneJustAfterACutIsOneDiscontinuity` caught it.

**Test.** `LostCuts.*`.

**Cost.** The long segment is refused with 409, and that variant's viewers get another bitrate for its time. If the variant is over 0.8 s ahead of its ladder, or no other can stand in, their numbers still part, as under `changes-at-once`.
