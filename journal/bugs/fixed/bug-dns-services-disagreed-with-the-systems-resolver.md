# `dns:` and `proxy in` disagreed with the system's resolver

Found as: an independent review, operator-6, operator-11 and operator-12

## How it showed

`/etc/hosts` gave `kv` one address, and `proxy in --peer kv:7400` sent every call to `kv.corp.test` (operator-6). A name with an underscore had no members (operator-11).
Nor had a name in `/etc/hosts`, on a host with no name server (operator-12).

## Cause

`Service::dns` took its addresses from hickory, for the sake of their TTL. Plain names and listed members asked the C library, each by code of its own.

## Fix

`names/resolver.rs` gives every address, from `getaddrinfo`. Hickory is asked only for the TTL of the full name, and is believed only if it lists the same addresses. Otherwise the name is looked up each second.

At first `Service::dns` returned before the TTL had come. A change in that instant made the two disagree, and the TTL's own test failed.

## Test

In `crates/lanebreak/tests/services/lookups.rs`, these failed before the fix: `a_line_of_the_hosts_file_comes_before_the_search_list`, `a_name_may_have_an_underscore` and `a_name_in_the_hosts_file_needs_no_name_server`.

## Cost

Three queries at each TTL, in place of one. A name on several lines of `/etc/hosts` has all of those addresses only with `multi on` in `/etc/host.conf`, as for any program.
