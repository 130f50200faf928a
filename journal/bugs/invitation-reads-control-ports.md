# An expired join token could still read control ports

**Found by:** a reading of the manual by a model.

**How it showed.** A token that had expired, or was used outside its networks, read status, metrics, members and stored settings until it was revoked.

**Cause.** Control ports took any certificate of the cluster's authority, and every token holds one.

**Fix.** They refuse all such certificates in the handshake. No edge calls a control port, so no clock or network has to be judged.

**Test.** "have a certificate that opens no control port" in `joining-edges.test.mjs`.

**Cost.** A scraper cannot use a joined edge's certificate.
