# A cache name with several addresses split the cache in silence

Found as: an independent trial by a new user

## How it showed

Eight servers stood behind one headless name, which every client spelled alike. One client stored 100 keys. Over four runs, 90 of 96 other clients found none of them, and nothing warned.
Two clients could also hold different values for one key, and a `delete` reached only one of them.

## Cause

Keys are placed by a server's name, and an endpoint sends a name's calls to whichever one of its addresses comes first. Each client so had a server of its own.

## Fix

A name may have one IPv4 and one IPv6 address (`crates/cache/src/client/names.rs`). `Client::new` refuses any other. The client's endpoints apply the same check to each later lookup, and take a failure for a denial:
a name keeps the address that it has while calls to that work, and is given no other.

| Option | |
|---|---|
| Check only in `Client::new` | Misses a name that does not resolve yet, as a headless service's before its pods are ready, and a name that is scaled up |
| Look each name up again on a thread of the cache's | A second resolver beside the endpoint's, which can disagree with it between two lookups |
| Fail a working client as soon as its name gains an address | A rolling restart lists the old and the new pod together for a while. The old one is still the only server that any client uses |
| Expand the name into its addresses | The right feature, but clients that see different sets place keys differently, so it needs a design for changes of members |

A name whose IPv4 and IPv6 addresses are two different servers cannot be told from one host's.

## Test

`crates/cache/tests/names.rs`. Three of its four tests failed without the check, and the fourth is of a name like `localhost`.

    cargo test -p lanebreak-cache --test names

## Cost

A host whose name has several addresses of one family, as with several NICs, must be listed by one of them.
