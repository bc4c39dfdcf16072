# Given a set of keys, the Python cache stored each value under the wrong one

Found as: an independent review

## How it showed

`cache.set({"a", "b", "c", "d"}, [b"a", b"b", b"c", b"d"])` succeeded, and `a` then held `b"b"`. It used to raise `TypeError`. No release had this.

## Cause

[The fix for absurd lengths](bug-python-absurd-messages-crashed.md) made a list of whatever could be iterated. Keys, buffers and results go together by their places, and a set has none.

## Fix

Only a sequence is made into a list. Anything else is refused, as before.

## Test

`test_keys_that_have_no_order_are_refused` in `crates/python/tests/test_connector.py`: `scripts/test-python -k no_order`.

## Cost

None known.

## Review

An independent review saw the test fail without the fix. It gave ten kinds of collection as keys, as values, and as the pieces of a value and of a message. Each was refused, or kept its order.
