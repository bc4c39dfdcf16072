# The layers use the public API

## The problem

Streams, transfers, the cache and the commands imported some twenty hooks from `lanebreak::internal`. Nobody else could have built such a layer, and each had its own way to tell that a peer lives.

## What became of the hooks

| Hooks | Now |
|---|---|
| `identity` and `stream_number`, with three tables by an endpoint's address | `Endpoint::extension`. The state goes with its endpoint, so a fork needs no care |
| `with_heartbeats`, `with_heartbeat_tag` and two lengths | `Handler::with_urgent`, with a predicate and one length |
| `urgent`, `for_streams`, `for_withdrawals`, the counters, the buffer pool, and three facts of a request | Public, in the module `layers` |
| `inspect`, and `Tuning` for one path | The module `diagnosis` |
| `Tuning` | Still hidden, for the lab. `scripts/lint public-api` keeps `crates/` from it |

## Whether a peer lives

The aim was one mechanism. It was met only for the cache, whose probe and thread are gone: it tells its service of a failure, and the service probes.

The others answer different questions, and were left apart:

- A **service** asks whether a member that failed is back. It keeps one ping out for each, since hundreds may be restarting.
- A **transfer** must prove silence within two seconds at a queue that overflows, so its pings overlap. A folder's pull has its joins for that.
- A **stream** needs a lease at both ends. An answered ping shows neither that the server still has the stream, nor to the server that the client can hear.
