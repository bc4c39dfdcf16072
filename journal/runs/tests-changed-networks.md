# Tests that changed with wire version 3

## The framing

Packets grew by 2 to 6 bytes. The simulator is chaotic, so that alone moved the snapshot of the scenarios, and three tests that rested on one seed.

| Test | Why | Now |
|---|---|---|
| `long_messages_get_through_beside_a_neighbour_at_a_busy_host` | An expected failure that stopped showing on its one seed. It shows on 4 of 8 seeds, before and after | The same load on 8 seeds, which include the old one |
| `two_seconds_after_an_overload_on_a_very_long_path_no_call_is_shed` | The same, on 16 seeds. It shows on 4 of 64 | 64 seeds |
| `a_scout_does_not_cost_senders_behind_a_slow_uplink_their_calls` | One of its four cases began to fail 3 calls. It had passed by luck: of the four cases on 8 seeds, 4 runs of 32 fail with the old framing and 6 with the new | The other three cases are unchanged. All four, on 8 seeds, are an expected failure of the open bug that describes it. **That is one case fewer among the ordinary tests** |
| The vectors, the dissector's test and the hostile member | They spell out the format | The same checks, of the new format |
