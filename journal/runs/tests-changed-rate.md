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

## Backpressure on pulls

- `a_flood_of_pages_beside_long_messages_fails_no_call` was a `may_fail`, and so could not fail. It is now `a_flood_of_pages_beside_long_messages_does_not_collapse`, with the same load. Whether that load fits depends on the machine: on four cores TCP's slowest call takes 1.5 s.
  So it demands that no short call fails, that most pages finish, and that those which fail after leaving are under a fiftieth of those. Without the rule 27,685 calls failed on four cores. On two, with the rule, 37,081 finish, 16,347 are shed and 224 fail otherwise. The simulator's `a_caller_that_is_behind_a_flood_of_pages_fails_none_and_holds_no_short_call_back` demands no failure at all.
- In the lab and the simulator, a call's method now has a bit for whether its row is short.
- `three_thousand_seeds_break_no_promise_and_reach_every_counted_path` does not ask for the new counter `pulls_held`, which needs thousands of messages. That simulated flood must reach it.
