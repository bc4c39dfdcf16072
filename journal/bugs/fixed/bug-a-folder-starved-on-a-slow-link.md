# A folder's copy starved on a slow or crowded link, and at a server with little memory

Found as: an independent review, files-10, ops-3 and ops-23

## How it showed

- On a link of 6 Mbit/s, 16 MiB need 22 s. After 100 s, four copies had 0 to 8 MiB.
- 44 pullers behind one link of 200 Mbit/s need 15 s. After 90 s it had carried six times their job, and at most two had finished.
- A push to `serve --memory 1MiB` failed as `Stalled`.

## Cause

A piece was always one call of a MiB, and a copy always had two to eight on their way. They shared the link, all missed their deadline, and were lost whole. The small server could not hold one.

## Fix

`folders/window.rs`, for pushes and pulls. After a call has run out of time, pieces go one by one, in slices that shrink to 32 KiB at the least. The receiver puts a piece together before it checks it. Quick calls win the window back, and so do eight in a row that succeed.

The 44 pullers now finish in 21 s.

| Attempt | Result |
|---|---|
| Fewer pieces at once, down to one | It mended the slow link: 26 s at 6 Mbit/s. By arithmetic, one piece each is still too much for the crowd, and for the small server |
| Slices, only after a call that ran out of time | A sender with a stated rate of 3 Mbit/s refuses a whole piece within 50 ms, and so starved. Such a refusal now counts too |
| Shrinking also after a slow success, and growing only after a quick one | By reading, a long path would have stayed at the smallest slices for good |

## Test

In `crates/transfer/tests/folders/limits.rs`. Each failed without the fix.

- `a_folder_gets_through_a_link_that_carries_only_one_piece_in_a_calls_time`
- `a_folder_gets_through_a_link_that_carries_no_whole_piece_in_a_calls_time`
- `an_endpoint_whose_memory_holds_no_whole_piece_takes_and_gives_folders`

## Cost

Slices need the fix at both ends. A holder reads the whole piece for each slice. A server holds up to a MiB for each push that comes in slices.
