# Some tests guessed their ports

**Found by** CI: once, a cluster with 0.2.0's folders never became ready.

**Likely cause.** That test took 19 ports from a random base, in the range that `tidewave init` hands to the tests beside it. The nodes' logs were gone, so this is not proven. In network namespaces of their own, 72 of 72 such starts passed.

**Fix.** It and three other files now get their ports from `tidewave init`.
