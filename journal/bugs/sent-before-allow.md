# An upload that the network held up went on air after `allow` (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Push's packets to one origin were lost from during a take-down until after `allow`. A segment that the other two had refused then began the new event. With ffmpeg alone, six segments did.

**Cause.** [An upload is dated](refused-segments-after-allow.md) by its arrival, less the age that it states. Neither includes the time in TCP's retransmissions.

**Fix.** Once two origins have answered 403, push gives the third copy up. It now resets a connection that it gives up, so that the kernel drops what is unsent.

**Wrong guess.** Giving the copy up alone changed nothing on the real programs, as the pool of connections finished small calls that nobody wanted.

**Tests.** `Spooling.WhatATakeDownRefusedIsOfferedToNoFurtherOrigin` and `TransportTest.OneThatDropsWhatIsUnsentFinishesNoCancelledCall`.

**Cost.** During a take-down, push often opens a new connection to the slowest origin.

## What is left

An upload that was sent during a take-down, and that the network holds up until after `allow`, goes on air, unless two origins have refused it to `tidewave push`. An origin cannot tell when bytes were sent. Remembering what was refused would miss what no origin has seen, and refuse an init segment that is rightly sent again. That was not built.
The known issue `sent-before-allow` in `src/ingest/binder/refused_uploads_test.cc` shows it.
