# A transfer failed for good if TLS with its restarted server took some seconds

Found as: an independent review of 0e476101, history-8

## How it showed

A server restarted during `cp --wait 60`, and TCP was lost for 5 s. The copy failed after 3.5 s. It succeeded if all packets were lost for that long.

## Cause

`TlsUnfinished` was not among the failures that a transfer waits out, in a call or in the search for a service's member.

## Fix

It counts as a lost call, so the timer for stalls decides. If that runs out, the error is still the call's, which names the port.

## Test

`a_transfer_waits_for_a_server_whose_tls_takes_longer_than_a_call`, in `crates/transfer/tests/folders/certificates.rs`.

## Cost

A copy to a server whose TCP port is blocked for good fails after 30 seconds, as for any blocked port, and not after two.
