# No origin ever knew that it was behind a proxy

Found by: a tester of packagers and players.

**How it showed.** A proxy held a dying process's init segment or last segment for a second. The next unnamed run was listed with it, though all its own files came in time, and every playlist got 200.

**Cause.** The [rules for proxies](unnamed-behind-proxy.md) went by `trusted_proxies`, which origins do not have. Only tests set that flag, by hand.

**Fix.** An upload with a proxy's header has come by a proxy, and so has one in HTTP/1.0, which is all that shows of nginx 1.22 with a bare `proxy_pass`. That needs no trust, as it only makes ingest more careful. The address in the header is still not used.

**Test.** `Unnamed.AProxysHeader*`, and `proxies.test.mjs` with nginx before a real origin.

**Cost.** What the manual has always said: behind a proxy an unnamed restart is refused for 30 s, and its playlists get 202. Named runs get the same replies as before.

**What it broke.** A second tester found healthy unnamed packagers refused behind nginx.

- A playlist that only joined on to the last began a new run, so one with a single entry was refused for good. It now goes on with its run if it is on time, to half a segment (`Unnamed.BehindAProxyAPlaylistMayHaveOneEntry`).
- A discontinuity that is late begins a new run, and cost 15 to 17 segments. [That is mended too](late-discontinuity.md).

**What no rule can mend.** A TCP balancer or a tunnel opens a connection of its own and adds nothing. When it delivers a dead process's init segment after the next one's, the origin sees just what it sees of one process that replaces
its init segment. Taking every connection for a proxy's would refuse every unnamed restart for 30 s. The same test shows this as `unnamed-behind-unseen-proxy`.
