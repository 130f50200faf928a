# A flood can close the operator's handshake

**Fixed in part. Found by** a review of what the manual and the journal admit.

**How it shows.** A flood that fills a control port within one round trip can close the operator's connection before it has asked anything.

**Cause.** [A full port closes the oldest connection that has asked nothing](silent-connections-take-descriptors.md). Until its handshake ends, the operator's is such a one.

**Fix.** A full control or admin port closes the oldest such connection of the address, or IPv6 /56, that has the most.

**Test.** `Strangers.DoNotCloseItIfItIsFromAnotherAddress`.

**Cost.** Some look-ups in maps of at most 1,024 entries for each connection to those two ports. That was not timed.

**What is left.** A flood from the operator's own address, or from so many that none has more connections than the operator. Nothing then tells them apart before the handshake.
That is the known issue `control-port-flood` in `src/net/http/strangers_test.cc`.
