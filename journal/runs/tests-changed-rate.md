# Tests that changed with the wide cipher, stripes and cheaper pages

None was deleted.

| Test | Change | Why |
|---|---|---|
| `a_packet_with_any_bit_changed_does_not_open_and_leaves_nothing_decrypted` | It runs for both ciphers, and seals out of place | There are two |
| `three_thousand_seeds_break_no_promise_and_reach_every_counted_path` | It does not ask for the new counter `chunks_striped` | Its messages are too short. The thousand seeds with stripes must reach that counter in over 500 |
| The snapshot of the built-in scenarios | Five rows. The largest changes: the longest stall of `steps-path-loss` went from 95 to 141 ms, and the peak queue of `steps-no-backups` from 161 to 267 KB | Fewer `DONE`s and `ACK`s shift every later draw of chance. No row has more errors, but for one in 18,971 calls of `chaos` |
| The planted bugs `ignore-the-checksum`, `lose-what-was-not-overtaken` and `no-reordering-window` | The same bugs, in the lines as they are now | They no longer applied |

## With invited responses

A lone call's response of up to 40,000 bytes needs no grant (rule M2), so such an echo takes a round trip less.

| Test, in `proto/src/tests/routers.rs` | Change |
|---|---|
| `no_router_adds_a_round_trip_to_a_first_short_call_or_to_a_later_long_one` | Another call is kept open, so that the response is still granted. The counts are the same |
| `without_translation_even_the_first_long_call_takes_no_further_round_trip` | The same |
| `a_first_call_with_a_short_timeout_and_a_large_response_does_not_wait_for_too_long` | Also with 50,000 bytes |

Other tests that echo 9 to 40 KB alone are unchanged. Only their requests now reach the bulk lane.
