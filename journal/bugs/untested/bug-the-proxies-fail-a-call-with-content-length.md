# The proxies fail a call with content length

Found as: an independent review, bridges-6

Users see: The proxies fail a call whose metadata has `content-length`.

## Cause

By reading, h2 checks that value against the body.

It repeated on real processes, and its control held. No fix or test has landed.
