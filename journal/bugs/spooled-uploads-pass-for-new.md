# Uploads that push had spooled passed for new ones

**Found by** independent testers (models) of the clients and of the operator's tools, with stock ffmpeg under push.

| How it showed | Fix |
|---|---|
| A backup restarted while its uplink was cut. When the main died, viewers went back 24 s | An entry is dated by its age when a takeover chooses where to go on |
| Such a backlog came after the main's end marker, and began an event | Its run is barred, as if it had been heard in time |

**Cause.** Push says how long it has had each upload, but only `tidewave end` asked.

**Rejected.** Taking the age off every arrival. The walker counts its waits for other renditions from arrivals, and a backlog would then get none.

**Test.** `Takeovers.ABackupThatIsFirstHeard*` and `SuchABacklog*`.

**Cost.** A stored field, `Pending::spooled`.
