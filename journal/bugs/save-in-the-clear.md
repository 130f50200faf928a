# `save` sent its access token in the clear

**Found by** an independent tester (a model), who followed the manual with `tls = true`.

**The cause.** An edge with no `public_url` was called at its plain port, whatever its `tls_port` and its site's `url`.

**The fix.** `save` takes an edge's HTTPS `public_url`, then its site's HTTPS `url`, then its `tls_port`. If any edge has HTTPS, the others are not asked, and no redirect from HTTPS to plain HTTP is followed.
Like push, it also trusts the cluster's own authority, or it would fail on the certificates that `init` makes.

**Cost.** A fleet whose public certificate lacks the edges' own host names, and which has no HTTPS `url`, must give `--url`.

**Test.** The first test of `save.test.mjs`.
