# One hung shield made joined edges miss a reload for a minute

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Joined edges served a channel that had been made paid for 43 to 63 s more, beside two sound shields.

**Cause.** A request waited 12 s, and a reload begins none after 4 s. The edge then waited for its next usual turn.

**Fix.** An edge passes over a shield that has not begun to answer in a third of its time, while it has others to ask. After a failure it asks again in 3 s.

**Test.** `Joining.AnEdgeInAHurryPassesOverAShieldThatHangs`.

**Cost.** More requests while no shield can supply the file.
