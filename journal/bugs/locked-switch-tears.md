# A switch between locked encoders tore a segment and repeated it

**Found by** an independent tester (a model), in clients' records of a `low_latency` channel.

**Cause.** A source that was ahead took over as soon as it had the open segment's time.

**Fix.** A locked source waits until the living one on air has closed its open segments.

**Test.** `Parts.AreNotTornByASwitchToALockedEncoderThatIsAhead`.

**Cost.** Such a switch comes up to a segment later.
