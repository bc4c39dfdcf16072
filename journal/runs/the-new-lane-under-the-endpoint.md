# The new lane under the endpoint

[The new lane](../decisions/the-new-lane.md) at 556f5f3b, with its gates, through the real `Endpoint`. On a virtual machine with 32 idle cores (AMD EPYC), three runs of 1 s, in turn with bcfcbf23:

    unshare -Ur lanebreak mesh LOAD --transport bundles,lanebreak,tcp --milliseconds 1000

Each figure is a ratio to plain TCP in the same run.

| Load | Measure | New lane | Old lane | bcfcbf23 | Target |
|---|---|---|---|---|---|
| `saturated` | Calls a second | 1.32; 1.31; 1.15 | 0.88; 0.84; 0.80 | | 1.6 |
| `saturated --owners` | Calls a second | 1.44; 1.39; 1.40 | | | 2.0 |
| `busy` | CPU a call | 1.03; 1.05; 1.00 | 1.17; 1.18; 1.17 | 1.22; 1.25; 1.22 | 0.85 |
| | Step P99 | 1.45; 1.54; 1.26 | 1.46; 1.62; 1.39 | 1.63; 1.80; 1.79 | 1.0 |
| `busy --owners=1` | CPU a call | 0.74; 0.77; 0.74 | | | 0.65 |
| `crowded` | CPU a call | 1.61; 1.57; 1.58 | 1.53; 1.53; 1.57 | | 1.2 |
| | Step P99 | 2.04; 2.05; 1.83 | 1.77; 2.05; 2.16 | | 1.0 |
| `sparse` | CPU a call | 1.13; 1.07; 1.10 | | | 1.0 |
| `hot` | Failed calls | 0; 0; 0 | 0; 0; 0 | 121,160; 95,275; 225,125 | 0 |
| | Step P99 | none; 2.41; 0.55 | none; 2.16; 1.16 | over 1,000 | 1.0 |

TCP itself collapsed in the first run of `hot`, and in bcfcbf23's third. The new lane's P99s there were 2.0, 3.9 and 1.7 ms. With owners TCP also gains: the new lane then has 1.36 to 1.44 of its rate, and 1.14 to 1.18 of its CPU.

**Only the hot host's target is met.** [The first figures](first-figures-of-the-new-lane.md) were better: 1.41 and 1.65 saturated, 0.62 with an owner, and 1.21 when crowded. Since then the lane has gained gates, paths and liveness, and the endpoint's driver.
Their shares have not been measured apart. The loss is greatest where a bundle has one call and caches are cold, as in `crowded`, which suggests that the cost of a pass now matters more than the cost of a call.

## The main job

At ad3d89c2, on the same kind of machine:

    unshare -Ur lanebreak figures default --quick --transports lanebreak,tcp-careful

| | bcfcbf23 | Old lane | New lane |
|---|---|---|---|
| Flood P99, us | 1,418; 1,767; 2,008 | 1,884; 1,884; 3,193 | 1,500; 1,739; 4,864 |
| Over `tcp-careful`'s (target 0.33) | 0.33; 0.37; 0.63 | 0.64; 0.49; 1.26 | |
| CPU a step, us | 1,657; 1,720; 1,798 | 1,787; 1,612; 1,797 | 1,581; 1,509; 1,614 |

No call failed. **The default lane's P99 was higher than bcfcbf23's in all three turns.** The runs are short and their spread is wide, but [the last comparison](the-main-job-on-the-cured-code.md) leaned the same way. It has not been traced.

The driver's last rule, which corks the tasks that one pass has woken, is not the cause: in ten turns the median was 1,548 us without it and 1,646 with it, and each won five.
Ten more turns against bcfcbf23 met a noisy host, with P99s of up to 170 ms on both sides. Their medians were 3,327 us before and 4,384 now, and the new build won six.
