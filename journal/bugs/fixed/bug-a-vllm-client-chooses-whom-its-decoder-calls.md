# A client of vLLM chose whom its decoder sent handshakes to

Found as: an independent review, journal-28

## How it showed

A true offer was given another `remote_host` and `remote_port`. A socket there got the decoder's handshakes. A name there was looked up.

## Cause

Only the prefill engine could check an offer's signature, so the decoder had to call before it knew anything.

## Fix

The prefill engine vouches for its host, port and ranks under each key that it holds, at the end of `remote_engine_id`. The decoder's scheduler checks that with its own keys, before any lookup or packet.

The obstacle had been that a proxy may change `remote_host`, and has no key. But the engine's own host travels with the voucher, so the decoder simply calls that. Only an engine that listens on the wildcard, or behind a translation, needs the proxy's word, and `prefill_hosts` says whom that may name.

The scheduler's process had no keys. To read the key file for each offer would have been a second copy of the rules for following it, so the scheduler has an idle endpoint on loopback.

A voucher does not expire, since hosts' clocks need not agree. So a client can still name a place where a prefill engine once listened, until the key is rotated.

## Test

`test_a_client_cannot_choose_whom_its_decoder_calls` and the two after it, in `crates/python/tests/test_vllm.py`. They use stand-in engines.

## Cost

Engines on the wildcard need `prefill_hosts` at their decoders, which otherwise recompute and say so. An offer grows by 33 bytes for each key.
