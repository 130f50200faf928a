# An upload that the network held up went on air after `allow`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Push's packets to one origin were lost from during a take-down until after `allow`. A segment that the other two had refused then began the new event. With ffmpeg alone, six segments did.

**Cause.** [An upload is dated](refused-segments-after-allow.md) by its arrival, less the age that it states. Neither includes the time in TCP's retransmissions.

**Fix.** Once two origins have answered 403, push gives the third copy up. It now resets a connection that it gives up, so that the kernel drops what is unsent.

**Wrong guess.** Giving the copy up alone changed nothing on the real programs, as the pool of connections finished small calls that nobody wanted.

**Tests.** `Spooling.WhatATakeDownRefusedIsOfferedToNoFurtherOrigin` and `TransportTest.OneThatDropsWhatIsUnsentFinishesNoCancelledCall`.

**Cost.** During a take-down, push often opens a new connection to the slowest origin.

## A copy that the network holds up

That left every other packager, and push with one refusal. [An independent reader (a model)](../remaining-limits.md) showed that an origin need not know when bytes were sent, if another has seen them.

**Fix.** The log keeps how far each refused playlist had come. After `allow`, a playlist that goes no further gets 403, and the entries up to there count as never uploaded.
A numbered run goes by numbers, for 10 minutes after the last refusal. A fixed URL goes by dates, as its numbers may begin again, and for 60 s, as its clock may step back. The notes are bounded: 64 labels, and as many playlists as a run may have.

**Not built.** Refusing the file itself. Its name has no number, and an init segment, a key or an ad is rightly sent again. So the held copy gets 200, as a standby's does, and is never listed.

**Tests.** `RefusedUploads.*`.

## What is left

If no origin gets a segment's playlist, or any later one, before `allow`, the segment goes on air. Its twin was made just after `allow` and came at once: both send the same requests at the same times.
Only the sender's clock could tell them apart, and the contract does not ask for it to be right. `RefusedUploads.CannotBeToldFromNewOnesIfNoOriginHasSeenThem` shows it.
