# Tests that changed with slabs and the fair queue

| Test | Why | Successor |
|---|---|---|
| `a_member_that_offers_many_keys_shuts_no_other_out`, an expected failure | Its bug is mended | `no_member_exhausts_a_cache`, which has the same case, and no longer excuses it |
| The pool's `what_a_burst_adds_goes_again_but_not_what_steady_traffic_needs` | It counted the buffers of one size, and the pool now has slabs | The same loads, in bytes. With 100 in use the bounds are the same. With one, at most 64 KiB may be kept, where it was 256 |

An independent review found both successors as strict. Two more of the pool's tests went. `a_message_that_is_kept_is_never_overwritten` has as strict a successor in `messages_that_are_kept_stay_intact_…`.
`steady_traffic_after_a_burst_goes_round_only_a_few_buffers` has none: it demanded the order in which buffers were used again, which is no promise.
