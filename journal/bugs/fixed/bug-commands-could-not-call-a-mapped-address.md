# The commands could not call an IPv4-mapped address

Found as: an independent review of 0e476101, reports-11

`ping` and `doctor` failed for `[::ffff:127.0.0.1]:7400`, which the library can call (P128). They bound the mapped address that faces the peer, and the library calls from no such address.
`addresses_of`, by which every command finds its peer, now makes addresses canonical. That costs nothing.

    cargo test -p lanebreak-lab --test operating mapped
