# Shields reported their file for ever, and a dead one held the new file back

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After one invitation an idle cluster with six shields committed nine entries a second, and one shield's old disk could become the newest file. With a shield dead or removed, a file that came by restarts never reached joined edges, and no edge could join.

**Cause.** A shield noted the revision before its process had taken the new file, so it struck itself from the holders and joined them again, for ever. The test's shield did the two steps in the other order. And only a holder itself could strike its name.

**Fix.** It notes the revision when it reports. `restart` declares the operator's file after each shield. Holders that both the reporting shield's file and the origin's no longer list do not count.
Asking the other shields which of them are alive was rejected: an old disk would win whenever the holders restarted. So after restarts by hand beside a dead shield, `tidewave reload` is still needed, and `status` says so.

**Test.** `Joining.ShieldsThatAgreeOnANewFileAddNothingMoreToTheLog` and `AShieldThatWasRemovedHoldsNoFileBack`.

**Cost.** None measured.
