# `rekey` put a running host beyond the reach of any command

**Found by:** the review of release 5c03064.

**How it showed.** The host went on showing its revoked certificate, also after SIGHUP.

**Cause.** A reload never read the machine's certificate again.

**Fix.** It does now. As no command can reach such a node, it looks once a second whether its certificate's file has changed and
`cluster.toml` revokes the one in use, and then reloads. `rekey` refuses to leave fewer than two origins. Reloading showed a
second fault: the revocation callback died with our reference to the TLS context, which a handshake can outlive. The context now
owns it.

**Test.** `keys.test.mjs`: "a rekeyed origin takes up its new folder".

**Cost.** One small read a second, off the loop, under mutual TLS.
