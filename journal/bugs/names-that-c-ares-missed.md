# Host names that the system's resolver found were not found

**How it showed.** An independent tester (a model) compared 0.5.0 with 0.4.0, which used glibc's resolver. Beside one dead name server, commands saw a dead fleet. With a search domain that gave SERVFAIL, or with `search .`, no node got ready.

**Cause.** c-ares 1.18 ignores `options timeout`, and waits 5 s for a server. Its search ends at any error but "no such name", and it joins the domain `.` into a name that is not valid.

**Fix.** The first wait is 0.3 s, and doubles for five rounds. A late answer still counts, so a slow server loses nothing. We go through the search domains ourselves, in the order that `ndots` gives, and stop only at an answer or a timeout. `/etc/hosts` comes first.
Asking for all domains at once would save 0.3 s for each beside a dead server, but would multiply every node's queries.

**Tests.** `ResolverTest.ADeadServer*` and `ResolverTest.SearchesTheDomains*` both failed without the fix.

**Cost.** A server that takes over 0.3 s is asked twice. The order in `nsswitch.conf` no longer counts.
