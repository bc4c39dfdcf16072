# Beside hundreds of other suspects, one that returned was refused for over a second

Found as: W14

## How it showed

With 240 other suspects and no other calls, a peer that had been back for a second was still suspect. Calls to it that fail fast go on failing until it is probed.

## Cause

Probes wait for the retry budget, which gives a caller with no successes 100 tries a second (rule F2). So a round of 240 suspects takes 2.4 s.

## Fix

A suspect's probes no longer wait for the retry budget (rule F2). Their own pace bounds them: 100 a second in all for up to 40 suspects, and beyond that one for each in 400 ms.

No order of probes could have done it. With 100 probes a second for 200 suspects, half go unprobed in any second, and any of those may be the one that is back.

## Test

`crates/proto/src/tests/failover.rs`: `a_suspect_that_returns_is_served_within_a_second_beside_hundreds_of_others`.

    cargo test -p lanebreak-proto --lib hundreds

`hundreds_of_suspects_get_no_more_probes_in_all_than_ten_do` demanded those 100 a second of 200 suspects, and so contradicted the promise. Its replacement keeps that limit for 10 and for 40,
allows 200 only one probe each in 400 ms, and adds that every suspect is probed.

## Cost

With over 40 suspects there are more probes: 2.5 packets of 88 bytes a second for each, from each calling partition. For 10,000 that is 25,000 a second, until 30 s after the last call to them. What that takes of a core was not measured.
In the table of simulated scenarios, `chaos` has 732 errors for 730, and the peak port of `steps-no-backups` is 217 KB for 141.

## Review

An independent review checked the replaced test. To serve any of 200 suspects within a second takes 2,000 probes in 10 s, so the old limit of 1,040 asserted the bug. The new 5,000 is exactly the 400 ms that the guide already stated.
The test that bounds the probes to one dead peer, however many calls fail, is unchanged.
