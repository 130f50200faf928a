# `bind_session` left running sessions unbound

**Found by:** an independent tester (a model) of access.

**How it showed.** After the reload a session played in other networks.

**Cause.** The network was noted only while the setting was on, and a session without one passed.

**Fix.** Paid sessions always note it, and one without it is refused.

**Test.** `PaidChannel.BindingHoldsForSessionsThatBeganBeforeIt`.

**Cost.** Paid URLs are a few bytes longer. On a free channel, turning it on ends the running sessions.
