# With a long `delta` every end marker is late

**Found by:** a tester of the core.

**How it shows.** With `delta = "1s"` an end showed 4.3 s after its 200, and with the default after 3.4 s.

**Why no fix exists within the setting's range.** An end must be dropped if uploads resume within 3 s, so it is not certain before then. An edge may answer from a timeline that is `delta` old, so it can list something
only once every other edge that may still answer has it too, which is 1.2 times `delta` later. Sending the end out sooner, and calling it off if uploads resume, would let an edge that missed the second message show an end that then goes away.
So 3 s and 1.2 times `delta` add up, and pass 4 s from about 0.8 s on. A segment whose release is held for its full 2 s passes 4 s likewise, from about 1.6 s on.

Refusing a longer `delta` was the other way. But it is fixed for as long as a channel has an event, and a file that follows the last release's manual would stop loading.

**Fix, in 0.3.0.** That release may ask for edits to `cluster.toml`, so a `delta` over 600 ms is now refused. By the figures above 600 ms shows an end after 3.8 s.
A path that is too long for it makes some requests wait for a refresh, which breaks no promise. A stored event keeps its longer `delta`, and so does its channel until all of its events have expired.

**Test.** The table of refused files in `config_test.cc`, and `tests/end_to_end/end-marker.test.mjs`.

In 0.5.0 [the setting has gone](../proof-for-every-answer.md).
