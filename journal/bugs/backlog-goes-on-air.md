# A source went on air with its backlog

**Found by** an independent tester (a model) of ingest: a main that came back over a narrow uplink repeated 18 to 50 s. With `locked_encoders` it held up a healthy backup for 11 s.

**Cause.** A backlog was dated by the last entry that had left the standby's queue, and that entry kept its time of arrival. Once one had been dropped, the rest looked fresh. The probation also counted a backlog as steady sending.

**Fix.** An entry leaves a standby's queue with the time at which it was due. The probation begins when the backlog ends. An entry that comes a third of its length early shows a backlog too, as `push/uplink` 78 needed. Keeping that time with the time of the last lateness delayed a takeover, so it has a field of its own.

**Test.** `TwoEncoders.AMainReturnsOnlyOnceItHasCaughtUp`.

**Cost.** A main returns later, by the time that it needs to catch up.
