# A copy that had diverged was listed if it came first

- **Found by** the project's own tests. A design review showed that the proof of no cure was wrong, as two of three origins survive.
- **How it showed.** Of three copies of one run, the odd one's segment was listed.
- **Cause.** The first upload of a name was bound at once.
- **Fix.** Once a run has come by all three origins, a file waits for a second equal copy, and two outvote the third. A copy that is alone for 0.5 s is still listed, so the known issue stays for that case. [Costs and failed attempts](../ingest-no-inference.md).
- **Test.** `Identity.TwoCopiesOutvoteOneThatHasDivergedThoughItIsFirst`.
