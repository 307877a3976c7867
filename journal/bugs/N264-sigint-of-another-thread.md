# N264: the main thread's `SIGINT` cancelled other threads' writes

Suspected by an independent check of the mount's fixes, and reproduced during this fix. The fix of [N153](N153-offset-after-jump.md) caused it.

**Symptom.** Under `ldfs run`, a handled `SIGINT` arrived while the main thread waited for paused servers. Another thread's append failed too.

**Cause.** That thread had deferred the signal, so the mount watched the process's pending signals for it.

**Fix.** A deferred signal of the process counts only if the main thread blocks it or has exited, the cases in which it will never take it.

**Cost.** One more read of `/proc` in each poll while such a signal is pending. If the main thread blocks or defers it too, it still cancels every waiting call that defers it, since the kernel has chosen no receiver.

**Test.** `test_sigint_cancels_only_the_call_of_its_receiver`.
