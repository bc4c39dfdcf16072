# tonic under incast, over Lanebreak and over HTTP/2

    lanebreak lab incast --tun --warm --transport grpc-lanebreak    # then grpc

The aim was a short P99 five times lower. It is not shown. Every pair that was run is here, with the flood P99 of the
worst size and rack. Other programs were using some of the 32 cores in all but the fifth, which kept off theirs.

| Machine | Over Lanebreak | Gbit/s | Over HTTP/2 | Gbit/s |
|---|---|---|---|---|
| 3 or 4 cores taken; not warm; earlier code on both sides | 0.67 ms | 8.73 | 9.0 ms | 9.20 |
| 8 of the pool's 10 cores taken | 16.2 ms, 87 errors | 5.10 | 3.2 ms | 8.23 |
| The same | 10.1 ms, 100 errors | 4.81 | 193,477 errors | 7.35 |
| The same | 40.7 ms, 90 errors | 4.62 | 1.5 ms | 8.24 |
| 24 free cores | 15.5 ms | 8.52 | 12.6 ms | 8.68 |
| 24 cores, disturbed; the lab fell behind | 75 ms, 57 errors | 5.30 | 61 ms | 7.42 |
| The same, worse | 298 ms, 393 errors | 0.33 | 271,501 errors | 3.44 |

Without tonic, and with the same 8 cores taken, Lanebreak gave 80 us, 7.58 Gbit/s and no errors.

## What is known of the cause

In the fifth pair nearly all calls slower than 2 ms fall in a few bursts of 10 to 50 ms, on both transports. The worst
are at the start of a wave, hit all four callers at once, and come before the handler starts. So the receiving host
stalls, and not the port, which dropped nothing. Two guesses, neither tested:

- tonic allocates 16 MB for each of 50 shards at once, and the short calls' thread waits for the memory map.
- The short calls' runtime shares one core with the express lane, so that Lanebreak gets no more cores than HTTP/2. At
  45,000 calls a second that leaves little to catch up with.

A shard is also copied twice more than without gRPC, by tonic and into chunks, on the pool's cores. That may be why
goodput halves when the pool is crowded.
