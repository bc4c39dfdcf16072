# A paused cache server lost its values when another restarted and clients took turns

Found as: an independent review of the new design, cache-9 and cache-11

## How it showed

The list never changed, A was paused, and a client was running when B went.

- B died, or restarted without its file. Then no client ran for two seconds (cache-9).
- B restarted at another address, and a new client took over (cache-11).

A came back with no ordinary value, against property 3.

## Cause

Clients leave word with the other members that they have seen only one list. That word ended at a time with no client, though the members remembered that time. So B had to remember all of A's pause. It also ended when any name moved.

## Fix

For fixed lists, a gap in that word is closed by the members that remember it, and stays closed. The word is about the list's names, and holds for each member whose own address is the same in every view.

## Test

`a_paused_server_keeps_its_values_through_anothers_end_and_a_later_time_with_no_client` and `a_paused_server_keeps_its_values_though_another_name_moves_and_clients_take_turns` in `crates/cache/src/ownership/model_tests/losses.rs`.

## Cost

A server keeps a fourth record of attested times, which is in each heartbeat. The word still ends [at an edit, or if a name's new address stays silent](../open/bug-a-paused-cache-server-loses-its-values-if-it-misses-an-edit-and-its-clients-end.md).
