# Each copy of a running process can run the same call

Found as: an independent review, what is left of [the repeated nonces](../fixed/bug-two-restored-snapshots-repeat-nonces.md)

Kind: Wrong answers

Users see: If a snapshot of a running process or virtual machine is restored twice, or restored after the original has gone on, a call can run once in each copy.

What to do: Take the snapshot before the program binds its endpoint. Pausing a machine and resuming it once, as in a live migration, is safe.

Proof: A snapshot can be taken between any check and the handler that follows it, and both copies then go on from the same memory. An independent review confirmed that.

Other tools: A server on TCP, TLS or QUIC that has read a request runs it in each copy too.

## Test

    cargo test -p lanebreak-proto --lib two_copies_of_a_server
