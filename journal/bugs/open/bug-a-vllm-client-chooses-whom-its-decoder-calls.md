# A client of vLLM chooses whom its decoder sends handshakes to

Found as: an independent review, journal-28

Kind: Security holes

Users see: A client that may write `kv_transfer_params` can make a decoder look up any name, and send handshakes to any UDP port. No KV moves without the cluster's key.

## How it showed

A true offer is given another `remote_host` and `remote_port`. A socket there gets the decoder's handshakes, and the request is recomputed.

## Cause

Only the prefill engine can check an offer's signature, so the decoder must call before it knows anything.

## What was tried

Nothing was built. Each design breaks something that the guide allows.

| Design | Why not |
|---|---|
| Sign the host with the cluster's key, and check that in the decoder | A proxy may change `remote_host`, as those for `NixlConnector` do, and has no key. The decoder cannot tell its change from a client's |
| Sign the rest of the offer, and leave the host free | A client that has seen one offer could still name any host. It also needs a way to sign with the key, which the library does not export |
| A list of allowed hosts | It is an option, and so leaves the default as it is |

A proxy that drops its clients' `kv_transfer_params` closes the hole.

## Test

`test_a_client_cannot_choose_whom_its_decoder_calls` in `crates/python/tests/test_vllm.py`. Outside the mark, the load must fail and leave the blocks alone.
