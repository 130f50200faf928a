# A test's server ran on while its fixture was destroyed

**Found by:** CI, where ThreadSanitizer failed `Run.ProbesGoOnWhileTheViewersLoopIsBusy` once.

**Cause.** The fixture is the handler of a server on another thread, and stopped that thread in its destructor. By then the object's table of virtual functions had been changed, while a probe's last request could still call through it.

**Fix.** The thread stops in `TearDown`. No assertion changed, and the product was not at fault. The two other fixtures that are handlers have no thread.
