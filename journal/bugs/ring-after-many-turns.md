# A ring of names listed old bytes after 16 turns

**Found by:** a tester of packagers and players.

**How it showed.** From the 17th turn on, a playlist that went to another origin than its segment got 409. Near a discontinuity, viewers got the first turn's bytes.

**Cause.** A name remembers 24 uploads but 16 listings, so the uploads between seemed never to have been listed.

**Fix.** An upload is forgotten with its last listing. Equal limits would not do, as a lost upload leaves a listing too.

**Test.** `NamedRing.MayGoRoundForEverWithSegmentsAtAnotherOrigin`. It failed without the fix.

**Cost.** None known.
