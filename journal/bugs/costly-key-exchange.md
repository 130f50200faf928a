# Ten small ClientHellos a second stopped any node with a TLS port

**Found by:** the review of release 5c03064.

**How it showed.** A hello that asks for ffdhe8192 cost the loop 105 to 135 ms, and its sender nothing. At 10 to 20 a second, publishing
took up to 11 s, and a segment reached a viewer after 5 s. Mutual TLS did not help: the key exchange comes before the certificate.

**Cause.** We narrowed OpenSSL's versions and ciphers, but not its groups. And the server did one handshake in every round, whatever it cost.

**Fix.** Every context refuses finite-field groups, through the security callback, which keeps the machine's other choices. For the kind
(P-521, a large RSA key), handshakes and newcomers get a quarter of the time at most while any port of the loop has requests waiting.
The share belongs to the loop, since an attack on one port would otherwise stall the viewers of the other. A step of up to 0.66 ms after
a full slice of 2 ms fits the quarter, so a crowd with an ECDSA certificate should meet no new limit. That is reasoning, not a measurement.

**Tests.** `Strangers.CannotChooseACostlyKeyExchange`, which needs `OPENSSL_CONF=/dev/null` to fail on a machine that lists only curves.
`Strangers.GetNoStepInEveryRoundIfThatWouldTakeMostOfTheTime` served 39 costly newcomers among 40 viewers before.

**Cost.** A client that offers only finite-field groups cannot connect. With a slow key, a saturated edge shakes fewer hands.
