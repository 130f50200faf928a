# Shaka Player shuns its backup for a minute

**Found** by an independent tester (a model) of failover. After one failed request at its backup, it stops with error 1002 if its own edge dies within 60 s. It is open, and lies in the player.

**Cause,** in Shaka Player 5.3. Any retry bans that host for 60 s. Once all are banned, `ContentSteeringManager.getLocations` gives only the pathway that the master's `PATHWAY-ID` names.
Steering is applied before the bans, so no reply can lift one.

| What a server could do, by that source | Outcome |
|---|---|
| Leave `PATHWAY-ID` out | It plays on, but `HlsParser.processContentSteering_` then ignores steering, which drains and CDNs need |
| Name the backup | It stops in the opposite case, and other players would start at the backup |
| Name both, with a comma, or neither | Shaka Player would try both. HLS demands the name of one variant's pathway, and its requests do not tell it from stricter players |
| Clone the backup's pathway | Bans go by host, so each site would need further names and certificates |

**Test.** `tests/long/players-after-failover.test.mjs` expects the failure.
