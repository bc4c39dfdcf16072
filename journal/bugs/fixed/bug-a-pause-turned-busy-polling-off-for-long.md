# A pause turned busy polling off for 128 times its length

Found as: `scripts/stall`, on `a_server_that_polls_busily_sleeps_only_when_its_traffic_has_ended`

## How it showed

Under the script, that test's server slept once for each of 50 calls, in every try for 30 s. That happened in 1 run of 15, and in 1 of 4 with `--share 0.5 --longest-ms 750`. The cause comes from reading, and no failing run was traced.
[An earlier entry](../../decisions/tests-on-a-machine-that-stalls.md) had blamed the script, whose signals count as wakings. But only a try that meets a freeze has those.

## Cause

A thread that polls yields its core, and takes a long yield for a sign that others want the core. `YieldBudget` then allows no yield, and so no polling, for 128 times as long.
A poller is within a yield for much of its time, so a stall of the machine often falls into one. By that rule a stall of 300 ms stopped the polling for 38 s, and a pause of a minute for two hours. That breaks P231.
The yields of steps and of the bulk threads have the same budget.

## Fix

One yield is charged for 24 ms at most. After a pause of any length, busy polling resumes within 2.3 s.

## Test

It fails without the fix. The test that showed the bug is unchanged, and then passed 20 runs of 20 under the script, and 8 of 8 with the longer freezes.

    cargo nextest run -p lanebreak --lib a_pause_of_the_machine

## Cost

None where a yield takes under 24 ms. On cores so crowded that each takes 100 ms, a poller loses 3% of its time to them, where it lost 0.8%. Those figures are calculated, not measured.
