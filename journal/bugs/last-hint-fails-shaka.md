# A low-latency event's end gave Shaka Player a fatal error

**Found by** an independent tester (a model) of players: 12 of 12 showed every frame, then error 1001, and never ended.

**Cause.** The part that was hinted last never exists, and got 404, as RFC 8216bis advises.

**Fix.** Once the event has ended, that one name gets an MP4 `free` box. In one run of the tester's script, 4 of 4 players then ended.

**Test.** `LowLatency.TheLastHintOfAnEvent*` and `LowLatencyPlaylist.ItsLastHintIsToldFromOtherMissingParts`.

**Left.** A hint that an encoder's restart voids [still gets 404](hint-at-a-restart.md).
