# A router with a slow clock locked out Bearer tokens

**Found by:** an independent tester (a model) of access control.

**How it showed.** With a router 90 s slow, 10 of 10 viewers with good tokens got 403 from sound edges.

**Cause.** The token rides in a grant, which ended 60 s after the router's time by the edge's clock. So did the leave for a redirected page to send credentials.

**Fix.** A grant's age now decides only whether the newcomer counts as just redirected. The token in it is judged by its own `exp`.
The first version let an old grant's token hide a fresh one in the header, as another tester (a model) showed.

**Test.** `PaidChannel.ARedirectByASlowClockCarriesTheTokenUntilThatExpires`.

**Cost.** A redirect's URL is as good as `?entry=` until the token expires, and not only for a minute.
