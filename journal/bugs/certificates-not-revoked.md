# `rekey` left certificates valid

**Found by:** the review of release 5c03064.

**How it showed.** It revoked nothing if the host's folder had been moved, and missed a certificate that had been renewed. Without
mutual TLS, others went on calling the thief.

**Cause.** It knew only the files that were in `hosts/` at that moment.

**Fix.** Each serial goes into `secrets/certificates.issued` before its certificate is written. `rekey`, `remove` and `export`
revoke from there. An earlier release's folder is read once, and a host with no certificate there is marked, so that `rekey` fails
until it is given the number. Renewal revokes nothing, as the host still runs on the old one. Without mutual TLS `rekey` refuses a
parent's host.

**Test.** `keys.test.mjs`: "every certificate that a host was ever given", "a lost certificate's number" and "without mutual TLS".

**Cost.** A certificate that was renewed under an earlier release left no trace. Only `[[revoked]]` by hand, or `rotate
everything`, revokes it.
