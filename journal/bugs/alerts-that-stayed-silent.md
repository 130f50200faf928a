# Alerts missed routers' refusals, and a stall beside a cut-off origin

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Routers refused 165 of 199 newcomers, and nothing fired. Nor did anything when an origin was cut off and the encoder then died.

**Cause.** `NewcomersRefused` counted only edges. `ChannelStalled` and `SourceDied` believed the origin with the best news, and a cut-off origin's clock stands still.

**Fix.** A second rule counts routers. The other two leave out origins that are not ready, and `OriginNotReady` names those after 3 minutes, which leaves time for a restart.

**Test.** The last two cases of `tests/data/alerts_test.yml`.

**Cost.** None. Copy `monitoring/alerts.yml` again.
