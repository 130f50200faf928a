# hls.js died on a master that named only its audio's codec

**Found** by an independent tester (a model) of the clients. With `-c copy` from MPEG-TS and an audio group, ffmpeg gives the video no `CODECS`, beside a variant of audio alone that has them. hls.js stopped with `bufferAppendError`.

**Cause.** Tidewave passed the master on as it was, though it had read the codecs.

**Fix.** If only some variants name their codecs, edges name the others' from the newest segments. Ingest does not, as it compares the packager's masters with the stored one to see a change of codec.

**Test.** `MasterPlaylist.VideoWithNoCodecsBesideAnAudioVariantGetsThemFromItsMedia`.
