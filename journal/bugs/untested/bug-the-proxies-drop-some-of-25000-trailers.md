# The proxies drop some of 25000 trailers

Found as: an independent review, bridges-4

Users see: Through the proxies, a call with 25,000 distinct trailers succeeds with about 400 of them missing.

## Cause

By reading, h2 drops what its map has no room for. The cure is for `check_head` to refuse a full map.

It repeated on real processes, and its control held. No fix or test has landed.
