# Moving an adapter's folder killed its engine

Found as: an independent review of the fix for kv-9

## How it showed

An engine had `--lora-modules tuned=./adapter`, and had loaded that adapter. The folder was renamed, as it is when a new version is put in its place. The next request for the adapter ended the engine with `HFValidationError`.
vLLM alone goes on serving it. In 0e476101 only a request that transfers KV reached this code under `LanebreakConnector`, but [now every request does](bug-a-decoder-took-the-kv-of-an-adapters-older-version.md).

## Cause

A relative path that leads nowhere is looked up as a name on Hugging Face's hub. Its library raises a `ValueError` for one that no repository could have, and nothing in the scheduler caught that.

## Fix

Such an adapter is unidentified, as is one whose absolute path has gone. Its requests run, and share no KV. Both connectors use this code.

## Test

    scripts/test-python -k relative_folder

## Cost

None.
