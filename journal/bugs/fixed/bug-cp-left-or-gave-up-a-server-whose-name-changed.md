# `cp` left its paused server if the name gained another, and gave up if the name lost it for a moment

Found as: an independent review, admin-9 and admin-13

## How it showed

A push's server was paused for 4 s. If its name had gained a second server meanwhile, the push was confirmed there. If a name of two had dropped it until 4 s after the pause, `cp` failed, despite `--wait`.

## Cause

`cp` kept to an address only if the name had several at the start. And [the check for a stranger](bug-cp-confirmed-a-push-at-an-address-that-its-name-had-lost.md) gave the name two seconds.

## Fix

`cp` always keeps to its address while the name has that, and gives the name all of `--wait`.

## Test

`a_copy_keeps_to_its_server_though_its_name_gains_another`, in `lab/cli/tests/operating/copying.rs`, failed without the fix. So did `a_copy_waits_for_its_server_to_be_back_in_its_name`.

## Cost

A stranger at the address is reported only after `--wait`.

## Review

After that wait, `cp` believed the answer that a stranger had given before it (trees-5). It now asks again. The test is `a_copy_that_has_waited_for_its_name_does_not_believe_what_a_stranger_said_meanwhile`.
