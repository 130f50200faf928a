# Two encoders at one URL were mixed

- **Found by** a design review, and an independent tester (a model) of the specifications.
- **How it showed.** Two stock ffmpegs were listed in turns with no discontinuity. So were a main and a backup that each had an origin of their own, once both were 0.5 to 0.8 s late.
- **Cause.** The binder gave each playlist to the run whose pace it fitted.
- **Fix.** [Such uploads are refused, and a second content closes a numbered run](../ingest-no-inference.md). That entry has the cost, and what failed.
- **Test.** `src/ingest/binder/identity_test.cc` and `tests/end_to_end/identity.test.mjs`.
