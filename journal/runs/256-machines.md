# 256 machines

The code was e73bcd7c. There were 256 VMs of one core, like [the earlier ones](the-third-version-on-separate-machines.md#the-machines), and one of eight. Each figure is of one run.
The hypervisor took most of the time of a few VMs, and four vanished within the hour. In a cluster of this size an idle tunnel must be reopened, so each series began with a light run that does not count.

## The mesh

Steps of 12, `--skew 0.25`, 6 s. *Late* calls succeeded, but over two seconds after they were due.

| Calls a second a host | P50, ms | P99 | Failed; late | TCP's P50 | P99 | Failed; late |
|---|---|---|---|---|---|---|
| 1,000 | 12 | 1,090 | 247; 1,489 | 20 | 1,020 | 150; 104 |
| 1,500 | 28 | 731 | 49; 201 | 88 | 1,377 | 253; 2,235 |
| 2,000 | 60 | 1,907 | 29,241; 5,701 | 263 | 1,741 | 1,202; 7,171 |
| 2,500 | 95 | 1,715 | 23,023; 3,964 | 716 | 2,526 | 12,269; 139,410 |
| 3,000 | 205 | 2,011 | 236,549; 20,627 | 1,951 | 4,523 | 231,731; 1,377,869 |

**Neither had a rate without errors**, so this does not show that we carry TCP's. Our median is 1.7 to 9.5 times as quick, but from 2,000 on we fail more calls. Most of those at 2,000 were made by the two VMs that lost the most time.

## The main job from 50 senders

| Seed | | Quiet P99, ms | Flood P50 | Flood P99 | Gbit/s | TCP's quiet P99 | Flood P50 | Flood P99 | Gbit/s |
|---|---|---|---|---|---|---|---|---|---|
| Third | Idle | 24 | 14 | 157 | 0.89 | 18 | 381 | 1,126 | 0.68 |
| Second | Busy cores | 108 | 16 | 133 | 0.72 | 79 | 346 | 934 | 0.83 |
| Third | Busy cores | 99 | 21 | 162 | 0.74 | 95 | 339 | 907 | 0.92 |

No call failed. [The regression](what-51-machines-showed.md) is much smaller, but the idle tail is still 6.6 times the quiet one.
The second trace's idle pair is void. By mistake it began while all 256 VMs were pushing their records, 9.5 GB in all, to its receiver. Ours could not open one session, and TCP failed 62 calls.
**One of those 256 pushes gave up**, saying that the server had fallen silent. That is not traced. We suspect the saturated tunnel, which starves some senders.

## Faults

`machines-mesh-256` at 1,000 calls a second a host, with a third of the hosts hit. We overwrote some records of a first series before judging it, so this is the second.

| | Failed | Between healthy hosts | Ended after over 2 s | Back in, s |
|---|---|---|---|---|
| Killed in turn | 333 | 0 | 528 | 0.2 |
| Killed together | 1,033 | 22 | 420 | 2.7 |
| Frozen for 1 s | 17,849 | 109 | 4,164 | never |
| Cut off for a second or more | 116,903 | 6,707 | 24,756 | never |

- **Ends was broken in every run.** The late ends that we read were at 2.03 to 2.26 s, and some came before the fault. Whether their threads could run is not traced.
- In the last two runs, one to three VMs were failing calls from the start. The median was back 0.5 to 1 s after the freeze, and about 5 s after the cut.
- One VM vanished with its records. We merged empty ones in their place, so the lab called Once broken: that host's executions were missing. A separate count, of all calls that did not touch it, found **no breach of Once**. Whole held.
- The same stand-in did not work for TCP's runs, so they were not judged. [Among 200](the-third-version-on-separate-machines.md) there is a comparison.

## A checkpoint during steps

500 MB went to 254 VMs, on links of 100 Mbit/s. One copy took 53.3 s. The first host took 77 s, the median 93, and the 252nd 145. Two were stopped at 150 s, and the other copies had the source's checksum. The source sent 2.1 copies.
No step failed. Their P50 rose from 14 to 86 ms, and their P99 from 98 to 408.

## Simulated again: 2,400 machines

At 714ce62c, `fleet-peak` kept Whole, Ends, Once and Moves, with no error between healthy hosts. Switches dropped 58 packets, and sockets 508.
