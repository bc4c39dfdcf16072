# An endpoint silently takes another program's port and datagrams

Found as: bulk-9

## How it showed

If the holder of P or P+1 had set `SO_REUSEADDR`, `bind` succeeded and the holder heard nothing more. On `[::]` the same happened to the holder of a source port.

## Cause

Any holder with `SO_REUSEADDR` was taken for an endpoint that had only borrowed the port, and the kernel prefers the later socket.

## Fix

A borrower has a mark: an abstract Unix socket that is named after its inode. If a port is not free, its holders are listed from `/proc`, and it is bound only if all of them have marks (`udp/src/borrowers.rs`).

## Test

`crates/udp/tests/sockets.rs`: `a_port_that_another_program_holds_is_neither_claimed_nor_borrowed_though_it_allows_reuse`.

    cargo test -p lanebreak-udp --test sockets

## Cost

One more descriptor for each borrowed port. A source port that is taken costs a reading of the kernel's UDP tables, about 1 ms: every 32 s in the express lane, and every second in the bulk lane while it wants that path. Without `/proc`, or beside an older release, an endpoint cannot start on a borrowed port. A program that binds in the instant between the listing and the bind is not seen.

## Review

An independent review tried 1,356 pairs of a holder and a claim or a loan: six addresses on each side, `SO_REUSEADDR`, `SO_REUSEPORT` and `IPV6_V6ONLY`, with and without a borrower. No holder lost a datagram.
