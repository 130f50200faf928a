# A wrong clock cut ranges short

**Found** by an independent tester (a model) of playback, and by one that recorded requests. Eight seconds of a backup's or a leader's clock that was ahead ended clips and start-overs there for good.

**Cause.** The first slot that was dated beyond `end` closed a range.

**Fix.** A jump that the other clocks do not bear out is bridged. [The design](../ranges.md).

**Test.** `Clips.AreWholeThoughABackupHadAWrongClock` and the four that follow it.

## A leader whose clock stayed wrong

**Found** by the developer of that fix. Without dates, a leader's wrong clock was believed after a minute to an hour, or at once at a discontinuity. Every range across that moment then ended there.

**Cause.** Entries were dated by the leader's clock alone, and the timeline cannot tell a clock that has gone wrong from one that was set right. No rule there could.

**Fix.** The log already held each origin's clock, for dating uploads. The leader now dates an entry by the middle of the three, if its own is over 1 s from that. A dead origin's last reading counts, carried forward.

**Test.** `Dating.ALeaderWhoseClockIsWrongForLongCutsNoClipShortAlsoBesideADeadPeer`.

## Two wrong clocks

This is open, as `two-wrong-clocks`. Two clocks that jump ahead together are believed after a minute to an hour, or at once at a discontinuity, and ranges across that moment end there.

No cure was built. The origins see the same readings when three clocks were behind and two are set right, and then the new time is the one by which viewers will ask.
Waiting for the third would, by reasoning, let one dead or wrong origin keep a wrong time for good.

**Test.** `Dating.TwoClocksThatAreWrongAlikeForAWhileCutNoClipShort`, which is expected to fail.
