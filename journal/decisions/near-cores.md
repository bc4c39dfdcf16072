# Cores that lie near each other

## The problem

Runs of one binary differed by a third, and the bare echo took either 4 us or 8. A test that bounces one cache line between two cores showed why:
from core 0 it took 50 to 80 ns to most cores, and 125 to 150 to about eight of them. The VM says that it has one socket, and evidently lies on two. The far cores stayed the same for seconds at a time.

A packet on loopback is mostly such moves. In traces, a switch's thread sent in 2.4 us, or in 5 with a tail of 40, and a step waits for the slowest of seven such threads.

## What was done

The lab times every pair of cores before it starts. The busiest threads get cores that are near each other, and the farthest are left to the pool, where threads sleep.

Figures are in microseconds: medians of four or five runs of the first round of `steps`, in turn. Each block is one series, and only figures within a block can be compared.

| | lone P50 | flood P50 | flood P99 |
|---|---|---|---|
| Addresses randomised | 177 | 160 | 296 |
| Not randomised | 164 | 158 | 327 |
| and a pool of 4 cores, not 8 | 136 | 144 | 277 |
| | | | |
| Every fourth core in the pool | 168 | 174 | 334 |
| The farthest eight | 166 | 159 | 302 |
| The farthest five | 157 | 157 | 301 |
| and four express threads, with five in the caller's switch | 147 | 149 | 286 |
| | | | |
| Cores left to sleep while the hosts start | 154 | 158 | 472 |
| Cores kept awake | 148 | 160 | 367 |

No single step is clearly outside the noise. All were kept, since each has a reason and costs little:

- **No address randomisation** in the lab's children. Ten hosts on a core run the same code, and at the same addresses they share its branch predictors.
- **A pool of one core in six.** The two cores that this frees go to the servers.
- **Cores kept awake** from the measurement until the run. A hypervisor moves a core that halts. In a second series, with the host busy, the flood P99 was 832 us against 929. Goodput was 0.1 Gbit/s lower in both.

## What it cannot do

When the VM's host was busy, a cache line took up to 800 ns and the far cores changed from second to second, while steal time stayed near zero. The step's P99 was then 600 to 1,400 us, in the quiet
phase as much as in the flood, with or without any of this. A run whose quiet P99 is over three times its lone median has probably met that.
