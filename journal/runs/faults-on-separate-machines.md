# Faults on separate machines

**The question.** [On 256 VMs](256-machines.md#faults) the last release ended calls late, and failed thousands between healthy hosts when a third were frozen or cut off.
One machine has not shown that. Why did it happen, and does the new lane do it too? One machine cannot say, since its hosts share one speed and one hypervisor.
We begin with 51 VMs, and add more only if bcfcbf23 does not fail there.

**Two more questions** came of the first 51. Do calls still end late where the tunnel has a core of its own (51 VMs of two cores)?
And does the mend hold among 200, where the retry budget takes longer to find 67 peers silent?

The load is `machines-mesh-51` or `-200`: steps of 12 calls to unevenly chosen hosts, for 14 s. [`lab/machines`](../../lab/machines/README.md) inflicts the faults and judges them. TCP is `tcp-dscp`. A cut is a firewall's rule, so the tunnels stay up.
The VMs have an MTU of 1,500, and their tunnel's process has priority over ours. **The hypervisor took 2 to 32% of the median VM's time, and 35 to 73% of the worst one's**, so like runs differ widely.
Every answer was checked. **In no run was a call wrong, or run twice.** Figures that share a cell are separate runs. Four more runs are void: three began before all hosts were up, and one's records were deleted too early.

## Why bcfcbf23 failed

51 VMs of one core show it, at about the most that they carry. We did not try fewer. With no fault, TCP carried 2,500 calls a second a host and failed at 3,000. The new lane carried 3,000, and both versions failed at 3,500.
**The 256 VMs had been at their limit too:** no rate there was free of errors.

| bcfcbf23 | Calls a second | Failed between healthy hosts | Ended after over 2 s |
|---|---|---|---|
| Frozen for 1 s | 1,000 | 0 | 0 |
| | 3,000 | 10,260; 6,072; 0 | 504; 3,948; 60 |
| Cut off for 1 s | 2,000 | 1,920 | 624 |
| | 3,000 | 30,408; 2,474; 1; 20,227 | 2,472; 96; 0; 5,136 |
| Cut off for 3 s | 2,000 | 0 | 12 |
| | 3,000 | 25,227; 774; 2,143 | 3,552; 948; 3,048 |

1. **A host that was near its limit stayed behind, and steps are shed whole.** In the first run of each kind, 78 to 92% of the shed steps had a call to the most popular host, which had been hit. Chance gives 39%. Most were shed 3 to 8 s after the fault.
   A build that prints its windows had such steps waiting for one peer's window of about 50, behind a queue of 0.5 to 1.6 s. Their other eleven calls count as failures between healthy hosts.
2. **The slowest VMs shed their own steps.** In the other runs, one to three callers with under 10% of idle time had most of the failures. Some had them before the fault began.
3. **Late calls were those of processes that hardly ran.** A call to a dead peer ends at 1.9 s. In the next 100 ms the late calls' processes got 4 to 29 ms of processor time at the median, for all their work. TCP's calls were late likewise.

## What broke in the new lane

- **Calls to dead peers filled the shared gate.** With a cut of 3 s it failed 295 calls between healthy hosts at 2,000 calls a second, and 27,060 at 3,000. [That is mended](../decisions/dead-peers-leave-the-shared-gate.md).
- **Peers that return together shut the shared window.** That showed among 200, near their limit, and [is open](../bugs/open/bug-peers-that-return-together-shut-the-shared-window.md).
- At their limit the slowest VMs still shed. With the mend, a freeze at 3,000 failed 13,729 calls between healthy hosts, 10,679 of them at a VM of which 64% was stolen.

## At half of what the VMs carry

The code is 78100d5e, which has the mend, in turn with TCP. *Back* is the time from the fault's end until the steps' P90 is within twice its usual, in half seconds.

| | | Failed between healthy hosts | TCP | Late | TCP | Back, s | TCP |
|---|---|---|---|---|---|---|---|
| 51 of one core, 1,250 a second | Frozen for 1 s | 0; 0; 0 | 115; 0; 0 | 0; 0; 0 | 84; 0; 0 | 0; 0.5; 0 | 0; 0.5; 0.5 |
| | Cut for 1 s | 0; **679**; 0 | 0; 0; 0 | **12; 1,476**; 0 | 60; 432; 276 | 0.5; 0; 0 | 1; 0.5; 0.5 |
| | Cut for 3 s | 0; 0; 0 | 0; 0; 0 | 0; **504; 36** | 2,436; 3,120; 5,904 | 0.5; 0.5; 0.5 | 2.5; 2.5; 2.5 |
| 200 of one core, 1,000 | Frozen for 1 s | 0 | 0 | 0 | 0 | 1.5 | 1 |
| | Cut for 1 s | 0 | 0 | 0 | 492 | 2 | 1.5 |
| | Cut for 3 s | 0 | 0 | **900** | 4,956 | 1.5 | 3 |
| 51 of two cores, 3,500 | Frozen for 1 s | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0.5; 0.5 | 0; 0.5 |
| | Cut for 1 s | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0.5; 0.5 | 1; 1 |
| | Cut for 3 s | 0; 0 | 0; 0 | 0; 0 | 48; 120 | 0.5; 0.5 | 3.5; 3 |
| Another 51 of two cores, 4,500, at fd457bae | Frozen for 1 s | **15,833** | 0 | **24** | 0 | 1.5 | 0.5 |
| | Cut for 1 s | **13,271** | 0 | **192** | 4,092 | 0.5 | 1.5 |
| | Cut for 3 s | void | 0 | void | 18,372 | void | 5 |

The first VMs of two cores carried 9,000 over both transports, which is the most that was tried, but TCP failed 948 calls at 7,000. Six runs at 2,000 were as clean as those at 3,500. The limit of the other such VMs, which were slower, was not measured. The limit of the 200 is taken from [earlier runs](the-third-version-on-separate-machines.md).

**So the target is met on one cluster of four, and missed on the others, at VMs of which about half or more was stolen.** With one core, late calls' processes got 3 to 12 ms of their last 100, at the median. In the last cluster they got 23 and 63.
There one VM, with 61 to 73% stolen, made all but 85 of the failed calls between healthy hosts, nearly all *not executed*. **TCP failed none from that VM**, though it was late more often. We did not trace these runs. They look like the shedding at the limit above, which the new code does not cure.
The 679 failures were also of one VM. The hypervisor took 75% of it in five of the seven half seconds before the cut, when those calls were made, and its latest ended after 3.16 s. We did not separate the library's lateness from Tokio's.

**Failing fast costs calls to the hosts that are cut off.** In the cut of 3 s among 200, 287,810 calls to or from them failed, for TCP's 210,428 and bcfcbf23's 118,471. Calls in a cut's last second are now refused, where they used to wait for its end.

| Among 200 at 1,800 calls a second, cut for 3 s | Failed between healthy hosts | Back, s |
|---|---|---|
| Without the mend | 8,248; 20,538 | 4; 1.5 |
| With it | 0; 6,802 | 4; 4 |
