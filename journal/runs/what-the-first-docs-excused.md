# What the first docs excused

An independent review listed [the promises](../../docs/promise-list.md) P1 to P130 from the requirements and the documents of 416700f. Later audits added the rest.
Those documents attached the conditions and "known limits" below to their promises. The review held that they are **not** part of the promises, and that each is a bug to fix.
Other entries cite them as W1 to W18. A source is a page of `docs/` at that commit, and a scene is one of the audit's.

| | The docs excuse | Source | Weakens | Scene |
|---|---|---|---|---|
| W1 | Ends "needs a caller whose threads get to run": with overloaded cores or runtime, calls have ended up to 0.6 s late | README; promises | P2, P11 | `heal`, `busy` |
| W2 | A Python call into a lent buffer has ended 0.3 s late on a busy host | promises | P2, P11, P87 | `python` |
| W3 | Fast "needs priority queues in the switch, and free cores". (The requirements' own test bed has priority queues.) Tables of figures also show 9 to 16 times in `scatter`, and 14 when cold with no priorities | README; promises; performance | P4 | `incast` |
| W4 | Moves "needs a path that carries packets both ways" | promises | P5 | none: nothing can move without one |
| W5 | An overloaded receiver that does not know its link's rate can finish half of what fits | README; promises | P23 | `overload` |
| W6 | On busy cores with loss, a long message that fits is now and then refused at its deadline | README; promises | P5, P22 | `pulls` |
| W7 | Where short calls nearly saturate a host or switch, a pause or burst makes calls wait over 500 ms, and steps are shed for seconds | promises | P21, P22 | `behind`, `busy` |
| W8 | With a few percent of loss behind a steady delay, or jitter at the start, short calls wait 0.1 to 1 s at their caller | promises | P21, P22 | `loss` |
| W9 | At a server that is a second behind, sessions lapse and handshakes wait, so new calls end "not executed" | promises | P22 | `behind` |
| W10 | With thousands of messages at one instant, or short calls that fill a small port, a message can wait over 500 ms | README; promises | P5, P21 | `burst` |
| W11 | A suspect that returns behind a dead path is refused for some seconds more; one swarm seed in 10,000 fails so | promises; failover; testing | P40 | `suspect` |
| W12 | With hundreds of hanging lookups, a call by a new name can end "not executed" | promises | P22 | none |
| W13 | A restart may cost a later call if "its caller is so congested that calls wait to leave" | promises; protocol S5 | P28 | `restart.second` makes no such exception |
| W14 | With hundreds of suspects, probes are spaced further than a second | failover | P40 | none |
| W15 | A call that crosses a close's one packet, or follows its loss, ends "unknown" | deploying | P31 | none |
| W16 | A slow disk can delay a transfer's noticing of silence; a write through a memory map can escape the check for changes | transfers | P59, P65 | none |
| W17 | A cache's dead server costs `timeout` again after each lull | cache | P72 | none |
| W18 | Through the proxies, a frozen server is noticed only by the deadline, and a failure in a message of over 16 MiB is `INTERNAL` | grpc | P82, P85 | none |
