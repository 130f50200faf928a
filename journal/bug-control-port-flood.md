# A flood can close the operator's handshake (open)

**Found by** a review of what the manual and the journal admit.

**How it shows.** A flood that fills a control port within one round trip can close the operator's connection before it has asked anything.

**Cause.** [A full port closes the oldest connection that has asked nothing](bug-silent-connections-take-descriptors.md). Until its handshake ends, the operator's is such a one.

**Fix.** None was tried. Closing those of the address that has the most would help against a flood from few addresses.

**Test.** The known issue `control-port-flood` in `src/net/http/strangers_test.cc`.
