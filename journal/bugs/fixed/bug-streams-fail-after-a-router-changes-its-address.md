# Streams fail after a router changes its address

Found as: an independent audit

## How it showed

In `lab/audit/run --seed 4817 nat`, a caller was paused for 2 s, and its NAT changed its address meanwhile. From when it woke until 5 s later, its streams and gRPC calls failed so, at all three servers and many within a millisecond of opening.
The rules count the 19 that began over a second after the pause (P49, P81, P132). Their outcomes were true, and nothing was lost. Seeds 1 and 2 did not show it. Seed 4821 had 7 failures with the same error, on 1bd232d2.

## The cause

A server finds a stream by `Request::peer` and an id (`crates/stream/src/server/mod.rs`). A session keeps its first validated IP address as that name (V1). A caller has a session for each calling partition, and further partitions come into use under load.
One that joins after the change has the new address. A stream's calls may take either session, and those by the other find no stream.

The test shows those two names, and not a stream: `a_caller_has_one_address_after_its_router_has_moved`, in `crates/lanebreak/src/endpoint/tests.rs`. That this is what the audit met follows from reading the code. The run was not traced.

No fix has been tried. If the name followed the return address, the streams that are open at the change would end. So streams probably need a name for their caller that is no address.

The test stopped showing the bug once a session that is not validated took its name from each packet's source. It now validates its first session by a ping of several packets, and shows the bug in 20 runs of 20.

## Fix

A hello carries a name for its endpoint that no router changes (rule V1), and a server finds streams by that and the caller's role. The name differs for each server, so one server cannot pass for its clients at another.
`Request::peer` now follows the validated address. `streams_go_on_when_a_router_gives_their_client_another_address` moves real streams through two changes of address.
