# `lb_respond` seemed to succeed in a child of `fork`

Found as: an independent review, bindings-11

## How it showed

A C server forked a child for a request. The child's answer returned no error, and was sealed with a nonce that the parent used too.

## Cause

Only the functions that take an endpoint or a service checked their process.

## Fix

Jobs and requests know their process too. In a child, each way to answer or watch one fails, and `lb_start` gives NULL. The core's own refusal to send there is what keeps the nonce safe.

## Test

`a_child_of_fork_cannot_answer_its_parents_request` in `crates/c/tests/api.c`:

    scripts/test languages

## Cost

None.
