# Bug: `save` exited with 0 and half the match

**Found by** an independent tester (a model) of the clients. A site was cut off at half time, and the second half was a new event. `save` of the whole match wrote the first half and named no other.

**Cause.** Under its lease, an edge took a range for finished once its event had ended. But the master for saving also names the range's other events.

**Fix.** That master is held unless the range was over before the edge's last fresh timeline. Viewers are served as before.

**Cost and limit.** Without the origins, `save` needs an `--end` before the outage. The edge judges by its wall clock, so one that is ahead of the dates can still miss that much.

**Test.** `Lease.ARangeIsSavedOnlyIfItWasOverBeforeTheCut`.
