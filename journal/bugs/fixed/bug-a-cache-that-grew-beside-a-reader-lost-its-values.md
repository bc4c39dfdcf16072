# A cache that grew twice lost all its values, if the client that stayed open might only look up

Found as: an independent review, tenants-6. [Rule 6](bug-caches-that-never-meet-keep-each-others-old-values.md) had made it

## How it showed

Only a router was open while a service grew from four servers to five, and to six. None of the 264 keys that had never moved was found again.

## Cause

Such a client cannot have the servers enter its view, so its word counts only once a writer has. By then the second change had ended the time that it could speak for.

## Fix

A change that only adds members no longer ends that time. The router keeps finding the values, and so does every client after the next store. [Until then, new clients miss](../open/bug-a-services-cache-misses-after-a-second-with-no-client.md).

## Test

`a_cache_that_grows_beside_a_client_that_may_only_read_has_its_values_after_the_next_store` in `crates/cache/tests/histories.rs`.

## Cost

None.
