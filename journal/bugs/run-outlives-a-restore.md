# After a restore, a packager that ran on was listed with the backup's init segment or key

**Found by:** a tester of the operator's tools.

**How it showed.** A run replaced its init segment or `SAMPLE-AES` key under one name after a backup was taken, and got 200. All three origins were restored by the runbook. The run went on, and its segments were listed with the
backup's file until the next replacement, on 7 channels in 2 of 2 runs. A wrong `AES-128` key is caught, as it does not decrypt.

**Cause.** The restore gave up the upload, and a packager does not repeat what was acknowledged.

**Why no rule can fix it.** Take a second case: the origins stop at the moment of the backup and start again later, on their own folders, and the packager never replaces the file. Their disks are the same in both, and so are the requests that follow,
but for media bytes that an origin does not decode. In the second case the run must go on, since most packagers send an init segment once and would be off the air for good after every long outage. So it goes on in the first.
It is [`replacement-never-came`](replaced-key.md), with the upload lost afterwards.

**What changed.** The runbook's restore now stops the packagers, and starts them with new run numbers. The rest is `run-outlives-a-restore`.

**Tests.** `Restored.*`: the marked one shows it, and the other that the runbook's step ends it.
