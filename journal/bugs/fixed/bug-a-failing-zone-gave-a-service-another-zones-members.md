# A failing zone gave a service another zone's members

Found as: an independent review, operator-7

## How it showed

With `search staging.corp.test corp.test`, the name server gave SERVFAIL, REFUSED or an empty answer for `kv.staging.corp.test`. All calls to `dns:kv:7400` then ran at `kv.corp.test`.

## Cause

Each lookup walked the whole search list, and a resolver goes on to the next domain after a failure. Plain names and listed members did the same.

## Fix

The one resolver notes the full name that answered. When an answer's canonical name changes, it finds that answer's place in the search list. If the place is later than its own, it asks for its own full name instead.

Two simpler rules were weighed, and not built. To ask only for the first full name would keep a caller in the wrong zone for good if it had started during a failure, and would miss a new line in `/etc/hosts`.
To keep the first canonical name would stop following an alias.

The C library also hides that its question for IPv4 addresses has failed, if that for IPv6 is answered. So a name that had IPv4 addresses loses them only if a question for those alone is denied.

## Test

`a_short_name_does_not_pass_to_a_later_search_domain_when_its_own_fails`, in `crates/lanebreak/tests/services/lookups.rs`, failed before the fix. The test after it shows that a name still passes to an earlier domain, and follows its alias.

## Cost

A name that really moves to a later search domain is found there only by a new endpoint or service. An alias costs one more lookup for each domain up to its own, whenever its target changes.
