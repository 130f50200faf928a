# An edge with no country database ignored a blackout

**Found by:** an independent tester (a model) of access, and a design review.

**How it showed.** A joined edge served the country that was blacked out.

**Cause.** It took everybody for `ZZ`. Only the command checked for databases.

**Fix.** Such an edge refuses that channel.

**Test.** `PaidChannel.AnEdgeWithNoDatabaseKeepsABlackoutByServingNobody`.

**Cost.** Viewers from other countries get 403 at that edge too.
