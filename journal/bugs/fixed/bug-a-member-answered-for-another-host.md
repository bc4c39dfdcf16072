# A member answered the calls between two other hosts, without seeing their packets

Found as: second-1

## How it showed

A member that had been called once sent one packet from its own address, and a call in an open session with an honest server returned its bytes.
It could also welcome a caller in another server's name, and guess the names of sessions to reset them.

## Cause

A session's secret comes from the cluster key, the nonce, the incarnation and the name. Nonces and names counted up, and every WELCOME has the incarnation.

## Fix

A nonce is a keyed hash of a count, and a name is a keyed permutation of one, so it still never repeats (`crypto/unguessable.rs`). The keys come from the
endpoint's seed, which is the system's randomness, and are used for nothing else. The bulk lane's keys and tags come from the secret, so they are covered too.

## Test

`crates/proto/src/tests/impostors.rs`: `a_member_that_has_had_a_hello_cannot_work_out_the_secret_of_its_callers_next_session`,
`a_member_cannot_guess_the_name_of_a_session_from_its_own_to_reset_it` and `every_bit_of_nonces_and_names_varies_but_for_the_route`.

    cargo test -p lanebreak-proto --lib impostors

## Cost

One HMAC more for a handshake at the caller, and ten for a new session at the server. Not measured. The wire is the same.
Names set the phases of polls, so the simulated scenarios moved by chance, both ways. The worst were `steps-no-backups` (6,225 errors to 6,287), `uplink-path-cut`
(a stall of 189 ms to 236), `rack-loss` (goodput of 85% to 83%) and `machines-incast` (P99 of 792 us to 835). [Two tests](../open/bug-crowded-links-miss-their-aims.md) lost their lucky seed.

## Review

An independent review read the change and ran the first reproduction again, which holds. It traced where the seed, the nonces and the names come from and go, and found no other way in.
