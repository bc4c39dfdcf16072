# A forked child took its parent's response, and kept its parent's ports

Found as: an independent review, mixed-4, mixed-10 and bindings-9

## How it showed

A Rust program forked, and the child made one call by the inherited endpoint. The parent's next call succeeded with the child's response.
A Python server whose handler used a process pool could not be restarted, since the pool's workers held its ports.

## Cause

The child had a copy of each session and of each socket. Both processes then gave their next call the same number, and sealed it with the same nonce. Only the bindings checked the process.
Nothing closed the sockets in a child. The transfers had such a hook, for their files.

## Fix

An endpoint knows its process. In a child it is closed: it makes no pass, its calls end at once, and dropping it touches nothing of the parent's.
The transfers' `Unshared` has moved to `crates/udp`. It now also covers every socket and its copies, the admin port, the watermarks' file and the links' counters.

## Test

    cargo test -p lanebreak --test api forks

Both tests failed without the fix.

## Cost

A few atomic loads for each call. A `fork` makes three system calls for each of those descriptors.

## Review

On busy cores, an independent review could not bind 8 times in 300 just after a fork and a close (guards-10). The child had not yet had a core. `fork` now waits until the child has let go, for at most a second.

    cargo test -p lanebreak-udp a_port_is_free_just_after_a_fork
