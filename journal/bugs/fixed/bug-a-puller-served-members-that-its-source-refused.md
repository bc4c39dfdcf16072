# A member that may not pull read a folder from a host that was pulling it

Found as: an independent review of 0e476101, tools-9

## How it showed

The source allowed only workers to pull. A router that knew the folder's ID read its pieces from a worker's `cp -r`.

## Cause

A puller asked only its own policy, and `cp` has none. With a certificate it accepts every member of the CA.

## Fix

An offer's random ID is a secret, which only its listing gives. The listing also has a pass: a keyed hash of the caller's identity under that secret. A puller serves only a caller whose pass matches its identity.
The secret itself is not sent to peers, since any member may have taken the port of one that has left.

## Test

`a_puller_serves_no_member_that_its_source_has_not_let_pull`, in `crates/transfer/tests/folders/certificates.rs`.

## Cost

A keyed hash for each request. A puller whose identity changes during a pull takes the rest from the source.
