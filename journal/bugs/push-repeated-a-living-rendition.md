# Push repeated one encoder's video when another restarted

**Found by:** an independent tester (a model) of ingest.

**How it showed.** A script restarted the audio encoder of two. A video segment was listed twice, and a published one got 409.

**Cause.** At a restart push forgot every rendition, so the living one's whole window went into the new run.

**Fix.** The others are kept until their next playlist shows whether they went on. One that did joins the new run without its old entries. One that restarted is replaced, and begins no further run.

**Test.** `TwoEncoders.*` and `Window.*`.

**Cost.** None known.
