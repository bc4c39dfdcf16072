# Under LMCache, engines that compute different KV for one model's name share it

Found as: reading the code

Status: open

## How it showed

It was read in LMCache 0.5.7, and no engines were run. A key there is of the model's name, the rank, the group, the tokens' hash and the salt. So an engine in `float16` and one in `bfloat16`,
or two with different rotary scaling, make the same keys for values of the same length. On one cache, each would load the other's KV and give wrong tokens.

## Cause

LMCache makes the keys, and leaves those settings out of them. Every store behind it gets the same keys.

## What was tried

We looked for anything that tells the engines apart. The connector runs in LMCache's server, which may serve several engines, and is given only keys as strings and buffers of plain bytes.
The two cases are the same calls, so the connector cannot mend this. It needs a change to LMCache's keys. Until then such engines need caches, and LMCache servers, of their own.

## Test

`test_an_engine_misses_what_one_with_another_data_type_has_stored` in `crates/python/tests/test_connector.py`, which is expected to fail: `scripts/test-python -k another_data_type`.

## Cost

None, since nothing was changed.
