# An origin with an old disk voted, and acknowledged segments vanished

**Found by:** the review of release 5c03064.

**How it showed.** Two origins published while the third was down. One of the two came back with an older folder, or with zeros at its journal's end, beside the third.
The other started 4 s later. Of 6 acknowledged segments 2 or 3 were lost, and `status` advised emptying the only folder that had them.

**Cause.** After 1 s, an origin with a readable disk joined with one peer, unless that peer or a shield could show the disk to be old.

**Fix.** A starting origin waits for both others. No rule can do with less. Two origins that return after a power cut see exactly what they see when one has an old disk and
the other missed the last entries, so if they resume in one case they lose data in the other. An empty folder answers like any other, and is the operator's word that its data are given up.
The leap of ballots past a silent peer is gone, as nobody joins without one.

An origin whose only peer still waits is unready, as it cannot publish. One that differs from both peers no longer gets ready, and the advice for a fork is to keep every folder.

An independent try found that two empty origins, waiting for the only whole one, advised replacing it, and that `replace-origin` agreed. An emptied origin takes over a peer's entries at once,
so its position does not show it. It now says that it is empty, the command refuses, and its peer gives no such advice either. `status` also merged waits for different origins into one line.
Kills, emptied and rolled-back disks under large playlists, and odd files in an object's place, found nothing more.

**Test.** `Starting.*`. The agreement's model no longer tells an origin that its disk is old, and the simulator's ambush now also strikes before any shield can know.
The tests of "any two hold everything" start the third origin empty, and stop it again once the others have joined.

**Cost.** After a power cut all three must start. While one is down, a restart of a second stops publishing until the first is back, or is started empty.
Not tried: two origins could commit that the third is out, and then rejoin each other alone.
