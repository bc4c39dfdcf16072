# Returning a lent buffer

A Python call into a lent buffer ends only when the lanes have let go of that buffer. [An audit](../runs/audit-of-the-last-fixes.md) on busy VMs saw ten such calls overrun their time, all with errors, most while a plain thread woke on time.

After a failure the buffer was dropped by a worker thread, since a user's `Drop` may be slow. That worker may first have to start another. Python's loan only counts down, so `ReceiveBuffer::is_quick_to_drop` now lets the lane drop it at once.

**We guessed that this was the cause, and it was at most a part.** The repeated audit had one overrun, but on faster VMs, and in a trial a call of 20 ms still took 341. No test covers the change.
We suspect the bulk thread, which holds the buffer while a response arrives, and may wait long for a busy core. Taking the buffer from it would need a lock around each write, and was not tried.

That suspicion was right, and [it has been mended](../bugs/fixed/bug-lent-buffer-came-back-late.md).
