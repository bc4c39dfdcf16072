# Without keys, a client could have a decoder load KV of its own making

Found as: reading the code

## How it showed

It was read. A client writes `remote_host`, and only the prefill engine checks an offer. So a client that ran an engine of its own could fill the decoder's blocks, and its prefix cache.

## Cause

Only the cluster's key tells a prefill engine from a stranger, and the connector allowed `without_keys`.

## Fix

It refuses `without_keys` at the start. With keys a client can still make a decoder look up a name and send handshakes there. A proxy may rightly change `remote_host`,
so the decoder cannot tell. The guide says so, and how a proxy stops it.

## Test

`test_other_engines_are_refused_by_name` in `crates/python/tests/test_vllm_parts.py`: `scripts/test-python -k without_keys`.

## Cost

The connector needs a key.

## Review

An independent review saw a real engine refuse `without_keys` at its start, and found no guide or script that gives it to this connector.
It agrees that the lookups and handshakes break no promise: no read is sent before an offer has been opened, which needs the key and the signature.
