# What the fixes of wrong bytes, the cache and certificates cost in speed

0e476101 and the mended code ran in turn, three times each. Each cell has the three runs in order. No call failed.

## On 32 AMD EPYC cores, Linux 6.18

The mended code is 3ffd1572. Its cores waited under 0.1 s in each run.

    unshare -Ur lanebreak figures default --quick --transports lanebreak,tcp-careful
    taskset -c 0-7 python crates/python/bench/pages.py --rounds 20
    taskset -c 0-7 python crates/python/bench/pages.py --pages 8 --page-bytes 16384 --rounds 1000
    taskset -c 0-7 cargo run --release -p lanebreak-cache --example speed

| | 0e476101 | Mended | Median, mended over old |
|---|---|---|---|
| The main job's flood P99, us | 1,260; 1,375; 1,385 | 1,442; 1,218; 1,271 | 0.92 |
| The same, over careful TCP's | 0.49; 0.44; 0.43 | 0.63; 0.47; 0.51 | 1.16 |
| Its goodput, Gbit/s | 9.01; 9.02; 9.09 | 8.85; 9.03; 8.98 | 1.00 |
| Python's `call_into` of 32 MiB, one buffer, Gbit/s | 35.2; 35.4; 33.6 | 33.9; 33.2; 33.6 | 0.95 |
| The same, into 1,024 pages | 31.6; 32.5; 30.4 | 29.8; 29.9; 30.4 | 0.95 |
| 128 KiB, one buffer | 4.8; 5.3; 5.1 | 5.1; 5.3; 5.1 | 1.00 |
| The same, into 8 pages | 4.6; 5.1; 4.9 | 5.0; 5.1; 4.8 | 1.02 |
| The cache: a lookup of one key, us | 138; 103; 94 | 102; 102; 103 | 0.99 |
| A load of one | 196; 198; 181 | 183; 177; 208 | 0.93 |
| A store of one | 258; 249; 256 | 245; 237; 245 | 0.96 |
| Values of 8 MiB, GB/s | 2.71; 2.21; 3.05 | 2.53; 2.89; 2.67 | 0.99 |
| Small keys in batches, thousands a second | 351; 310; 377 | 274; 339; 292 | **0.83** |

The main job's own tail is within the old range or near it. Its ratio to TCP is worse mostly because TCP was quicker in those runs.
Long calls into buffers may be 5% slower, and the cache's batches 17%. The ranges touch or overlap, and neither was traced.

## On 32 Intel Xeon cores (model 207), Linux 7.3

The mended code is 07e969d5, and nothing else ran.

    unshare -Ur lanebreak figures default --quick --runs 3 --transports lanebreak,tcp-careful --against OLD/lanebreak

| The main job, us | 0e476101 | Mended | `tcp-careful` |
|---|---|---|---|
| Quiet P50 | 330; 363; 366 | 392; 347; 359 | 312; 325; 299 |
| Flood P99 | 881; 868; 891 | 1,062; 841; 943 | 829; 797; 888 |
| CPU a step | 1,139; 1,269; 1,254 | 1,327; 1,175; 1,223 | 1,074; 1,105; 1,028 |

Careful TCP was the quickest in the flood in every run here, though by less than [the review found](../../docs/performance.md#the-main-job). The mended code's median tail is 7% above the old, with a wider range, so a small loss is not ruled out.

## Not measured

TLS handshakes, streams, transfers, calls through a service, and calls by TCP.
