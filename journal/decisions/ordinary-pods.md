# Ordinary pods

**The problem.** The lab's machines allow socket buffers twenty times larger than most hosts do, which can hide drops. `--pod` gives each host sockets of 212,992 bytes, an MTU of 1,410, a `/dev/shm` of its own and 5 Gbit/s a flow.
The target is 1.25 of the main job's P99 outside a pod, and 0.95 of its goodput. Figures are from idle AMD EPYC VMs of 32 cores.

## The limit of a flow

Each switch port sends what enters it through an IFB device, whose HTB classes are chosen by a hash of the addresses and ports. At first all packets took that detour.
A quiet step then took 653 us for 483, and over TCP 669 for about 520. So we had measured the lab. The top priority now passes it by, since no flow of short calls comes near 5 Gbit/s here.
`mesh` runs on loopback, and limits no flow.

## What gave way

Three runs each, with [the send threads' change](send-threads-read-the-answers.md) where not said. `figures ROW --quick [--pod]` and `mesh hot --milliseconds 1000 [--pod]`.

| | Outside | In a pod |
|---|---|---|
| The main job: flood P99, us (six runs outside) | 1,040 to 1,317, median 1,203 | 1,274; 1,195; 1,128 |
| Goodput, Gbit/s | 8.94 to 9.08, median 9.04 | 8.87; 8.73; 8.89 |
| The same before that change, and with no spilling | 1,125 to 1,604; 8.89 to 9.06 | 1,416; 1,439; 1,206 and 8.39; 8.88; 8.77 |
| `mesh hot` before that change: step P99, us | 2,045; 2,160; 2,259 | 4,206; 1,860; 2,324 |
| `pages-10`: Gbit/s | 8.15 (one earlier run) | 7.95; 7.91; 8.11 |
| Its median call, ms | 14 | 118; 75; 12 |

No call failed in those runs. The pod's runs of the main job and of pages had the spilling below, unless said. So the main job meets the target. An MTU of 1,410 alone costs 0.7% of its goodput.

**Earlier runs did fail, and we do not know for sure what changed.** At 62f902bf `pages-10` failed 46,635 calls in a pod, where `tcp-dscp` failed none. A little later `mesh hot` failed 755 and 1,325 calls and lost 2% of its packets,
on a VM whose cores waited for the hypervisor. The congestion windows came back between those runs and the table's, and that VM was also calmer. A pod's hot host on a noisy machine has not been run again.

## Spilling, which was not kept

A stock socket fills in about two milliseconds at the hot host. In f0f8e4f6, once a reader had met a full batch, the background thread moved late readers' packets to memory every 400 us.
That keeps their order and times of arrival, which more sockets for each partition would not.

The hot host's P99 in a pod was then 19, 19, 220, 4.3, 3.6 and 4.7 ms, for 4.2, 1.9 and 2.3 without, and its processor time rose by 2%. That build also had send threads that polled at the hot host, which alone gave 2.8 to 4.9 ms.
So spilling showed no gain, and probably made the three long tails.
