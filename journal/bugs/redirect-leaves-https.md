# Viewers on HTTPS were redirected to plain HTTP, or to a name without a certificate

**Found by:** the review of release 5c03064.

**How it showed.** Where edges had no `tls_port`, a router sent a newcomer to `http://...?entry=JWT`. With a `floating_address` and no
`public_url`, newcomers and playing viewers were sent to `https://ADDRESS`, which no site's certificate names, so their players failed.

**Cause.** Newcomers had no constraint on the scheme, and for playing viewers a `tls_port` was taken for enough.

**Fix.** An HTTPS viewer goes only to an `https:` public or site URL, or within one machine to a `tls_port`. Newcomers on plain HTTP go
anywhere, as before. `check` refuses routers with a `tls_port` if a site has no such name. A start does not: the nodes are safe, and
refusing would stop origins and plain viewers too.

The two first cases no longer run, as `check` refuses their files. In copies that started the nodes regardless, the newcomer got 503 and no playing viewer was moved to a bare address.

**Tests.** `Redirecting.ANewcomerOnHttps...`, and `safe-defaults.test.mjs` for `check`.

**Cost.** In such a cluster HTTPS newcomers get 503 from a router or a full edge. A certificate that names the address needs
`public_url = "https://ADDRESS"`.
