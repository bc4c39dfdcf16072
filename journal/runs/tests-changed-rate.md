# Tests that changed with the wide cipher, stripes and cheaper pages

None was deleted.

| Test | Change | Why |
|---|---|---|
| `a_packet_with_any_bit_changed_does_not_open_and_leaves_nothing_decrypted` | It runs for both ciphers, and seals out of place | There are two |
| `three_thousand_seeds_break_no_promise_and_reach_every_counted_path` | It does not ask for the new counter `chunks_striped` | Its messages are too short. The thousand seeds with stripes must reach that counter in over 500 |
| The snapshot of the built-in scenarios | Five rows. The largest changes: the longest stall of `steps-path-loss` went from 95 to 141 ms, and the peak queue of `steps-no-backups` from 161 to 267 KB | Fewer `DONE`s and `ACK`s shift every later draw of chance. No row has more errors, but for one in 18,971 calls of `chaos` |
| The planted bugs `ignore-the-checksum`, `lose-what-was-not-overtaken` and `no-reordering-window` | The same bugs, in the lines as they are now | They no longer applied |

## With invited responses

No test changed. But a lone call's response of up to 40,000 bytes now needs no grant (rule M2), so in tests that echo so much alone, only the request reaches the bulk lane.
