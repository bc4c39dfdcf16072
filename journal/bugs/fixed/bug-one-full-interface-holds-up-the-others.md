# One full interface held up the long messages for all others

Found as: bulk-7

## How it showed

A server on a wildcard has two interfaces. While 16 callers kept the one of 100 Mbit/s full, 10 of 12 pulls of 64 MB over the
other, idle one were refused. TCP took 0.07 to 0.23 s.

## Cause

A bulk thread had one data socket for a path, whatever the destination, and limited what waited in it. One blocked batch stopped all of
its sending.

## Fix

A thread has a sender, a socket, a queue limit and a blocked batch for each interface that it sends by (`lanebreak/src/lanes/bulk/outlets.rs`). The kernel
is asked for the interface toward each peer, and asked again after 10 s. A message keeps the one that it began with.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links a_full_link`

## Cost

Each long message takes one more lock, and each peer a netlink request every 10 s; not measured. Each further interface takes a socket and 64 KiB for each bulk thread,
and up to seven sockets for its other paths. Interfaces beyond the sixteenth share one. All share one, as before, where a sandbox refuses netlink or
`SO_REUSEPORT`. A rate that is given by `link_gbps` still holds for all of them together.
What *arrives* by a full interface is [another bug](../open/bug-slow-senders-keep-a-fast-one-out.md).

## Review

An independent review moved long messages both ways over two interfaces of one server, by IPv4 and IPv6: with netlink refused, with no descriptor left, and while a rule of policy
routing was added. None failed, and closing left no socket. With netlink refused the test fails, as it did before the fix. Otherwise it passed 11 runs of 11, six beside busy loops. Only its mark had changed.
