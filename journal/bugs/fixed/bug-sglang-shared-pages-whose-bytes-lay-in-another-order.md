# SGLang's engines shared pages whose bytes lay in another order

Found as: an independent review of 0e476101, clients-5

## How it showed

An engine with `SGLANG_USE_HND_KVCACHE=1` stored a page, and one without it had a hit with 98% of its numbers wrong (P103).

## Cause

SGLang adds its pool's `storage_format_tag` and the KV's logical type to the model's name. The backend replaces that name by a digest of the weights, and so dropped both.

## Fix

Both are in the key. The other things that SGLang 1.0.1's own file backend keys by were then compared. It refuses the unified scheme for this backend by itself.
With `--dcp-size` each rank holds a part of a page, which the key did not tell apart, and the backend now refuses that as it starts.

## Test

    scripts/test-python -k "lay_a_page_out or parts_of_each_page"

## Cost

Pages that 0.2.0 stored miss once.
