# A dropped language left its listeners only gaps

**Found by** an independent tester (a model) of playback, as part of a restart with another ladder.

**Cause.** Only variants stood in for each other. A session that played a language which a restart or backup lacks got gaps for good, and Shaka Player stops at the fourth.

**Fix.** If the run's own master does not name an audio track, and the run does not send it, another audio track that played beside it stands in. That is what a reload would give.
Their signatures must match, as for variants. A language that is only late or lost still gets a gap, and one that returns gets its own segments again.

**Rejected.** A new event would end every session for the sake of a few.

**Left.** A variant or language with no other of its codec, and audio that cannot be read. A playlist's codec cannot change, as the master that a session has read names it.

**Test.** `OtherLadder.ThatDropsALanguageGivesItsListenersAnother` and `ThatBringsALanguageBack*`.

**Cost.** Those listeners hear another language, 2.5 s later than their own would have come.
