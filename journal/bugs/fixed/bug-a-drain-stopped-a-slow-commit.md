# A drain no longer finished a commit whose sync took over a second

Found as: an independent review, copies-7

## How it showed

SIGTERM reached `serve` as a sync of 1.2 s began. Nothing was committed.

## Cause

[A fix](bug-an-unheard-cancellation-let-a-push-land.md) let a request to commit hold for one second. A pusher asks again only after two, and a draining server takes no new call.

## Fix

A request holds for as long as its call can last. A folder's first request to commit waits that long for its answer too.

## Test

`a_commit_needs_no_further_request_while_its_call_can_last`, in `crates/transfer/src/disk/commit_tests.rs`. It was seen to fail without the fix.

## Cost

A push whose cancellation goes unheard may land up to a second after it has ended with an unknown outcome.
