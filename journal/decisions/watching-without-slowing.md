# Metrics, spans and the doctor, without slowing a short call

## The problem

Latency by size has to be counted where calls end, in the express lane. A clock read, a lock or a contended counter
there is paid by every call, whether or not anyone looks.

## What was built

- The protocol's counters were already published once a millisecond. The exporter only reads them.
- Latencies are measured from the first call of `Endpoint::metrics`. Each express thread has histograms that it alone
  writes, with plain loads and stores. `prometheus-client` only encodes them: its own histogram is shared between threads.
- Start times are in a table of the meter's own, not in the call. That costs a hash lookup when metrics are on, but
  nothing that crosses between threads grew for it.
- Spans are at the debug level, so without a subscriber they are one load. A call's span lives in the `Call`, on the
  caller's side.

The hooks of one call, timed alone in a loop with warm caches (best of 20 times 100,000, release build, one run):

| | ns |
|---|---|
| Meter, start and end, unused | 3.8 |
| Meter, start and end, in use (includes one clock read) | 65 |
| Span, no subscriber | 1.7 |

The serving side has hooks of the same shape, which were not timed. The test that steady calls allocate nothing runs
with metrics on.

## The doctor

To tell whether DSCP survives, the peer must say what it received. Carrying each packet's DSCP through the protocol to
the handler would have taxed every request, and shown nothing of the bulk port. Instead a keyed call asks the peer to
watch one address. Each lane checks one word for each batch, and takes notes only if it matches.

Whether marks *change* anything can be seen only where there is a queue, and Lanebreak keeps queues short. So the doctor
does not compare marked calls with calls level with bulk. It compares them with calls marked *below* bulk, which a strict
priority queue holds back for as long as any bulk waits. Across a 20 Mbit/s uplink of the software switch:

| | marked 56 | marked 0 |
|---|---|---|
| Priority queues | 1 ms | 346 ms |
| One FIFO | 3 ms | 5 ms |

The threshold was first a factor of two. The FIFO's result came too near that, so it is four. One sender cannot build a
queue on a path with no slower hop, and then the doctor says "unclear", not "ignored".

The first run also found a mistake in the commands themselves. Bound to a wildcard, they took the MTU of the default
route (1,400 on that machine) even for a peer on another interface. They now bind to the interface that faces the peer.
