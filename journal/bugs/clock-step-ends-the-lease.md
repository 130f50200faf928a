# A small step of an edge's clock stopped its replays

**Found** by an independent tester (a model) that recorded clients' requests. With two origins down, 200 ms ended a lease of 30 minutes.

**Cause.** A step looks like a frozen machine, after which no refresh counted.

**Fix.** The lease then goes by the calendar, which bounds the time lost.

That left [longer steps](long-clock-step-ends-the-lease.md), whose fix and test replace these.
