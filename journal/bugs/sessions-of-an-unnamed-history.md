# On an upgraded cluster, `restore` did not end sessions

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster from before format 4 was upgraded, and later restored. An older session got other segments under numbers that it had seen.

**Cause.** Such a timeline has history 0, and a session with history 0 passed under any other. It had to, because the next event to open gave the timeline a name.

**Fix.** Zero is a name like any other. Only an event that opens in an empty timeline names the history, and edges compare strictly.

**Test.** `Expiring.ASessionOfAnUnnamedHistoryOutlivesANewEventButNotAnotherHistory`.
