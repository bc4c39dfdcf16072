# A folder spreads by gossip, and its holder chooses the piece

## The problem

Checkpoints are folders, and `cp` refused them. Eight hosts took eight times as long as one, since all pulled from the source. 10,000 small files took 30 s, with a process for each.

## Who sends what to whom

Only the last was built. The others were weighed on paper, for 500 pieces, 256 hosts and 8 ms a piece.

| Design | Why not |
|---|---|
| A chain | The last host begins 2 s late, which is half a copy's time. One slow host holds up all behind it |
| Scatter, then gather from each piece's one owner | The last piece's owner needs those 2 s too |
| BitTorrent's, in which each host tells its neighbours what it has | It needs state and messages for each neighbour, and a mode of its own for the source |
| **A puller tells a random peer what it lacks, and the peer gives the piece that it has given least** | An empty answer is a short call, which here costs a hundredth of a piece. The source is one more holder, and so sends all once before any twice |

A holder sends only a few pieces at once, and a puller fetches only a few. These are single runs of `scripts/bench-checkpoints --hosts 12 --gbps 0.5 --mb 300`, with the first release's bulk controller, on a busy machine.
One copy's time was calculated from a measured 94% of the link.

| Sends; fetches | Time, over one copy's | Copies that the source sent | Time with `--rate-known` |
|---|---|---|---|
| 1; 4 | 2.00 | 1.13 | |
| 2; 3 | 1.57 | 1.19 | |
| **2; 4** | 1.52 | 1.13 | 3.49 |
| 2; 8 | 1.77 | 1.08 | |
| 3; 2 | 1.73 | 1.48 | 2.03 |
| 3; 8 | 1.69 | 1.12 | 2.29 |
| 6; 3 | 2.18 | 1.87 | 2.31 |
| 12; 6 | 3.13 | 2.33 | 3.84 |

The guess was that more at once would fill the links. It emptied them: no port dropped a packet, and the source's link was 45 to 85% full however many waited for it. The limit lay in the transport, when every host both sends and receives.
With the new bulk controller and the rate known, 24 hosts at 1 Gbit/s took 1.69 of one copy's time for 200 MB.

A first version counted only *other* hosts' sends against the limit, and for a fixed 100 ms. The first host to come then took eight pieces at once, and the source sent 2.5 copies.

## From polling to held requests

Times here are over one copy's, which is calculated from 93% of the link unless the bench measured it. Each is one run, and runs of one variant differ by up to 0.3.

**Polling, retuned** (88292773). A holder's places now grow by the pieces that it has sent in the last 16 ms, and so do a puller's. These ran on 32 cores, of which a hypervisor took a third in the first column.

| Horizon | 24 hosts, 1 Gbit/s | 8 hosts, 5 Gbit/s | The same, with 4 ms of sleeps a piece for round trips |
|---|---|---|---|
| None | 2.32, 2.10 | 2.40, 2.05 | 3.02 |
| **16 ms** | 1.95 | 1.46 | 1.70 |
| 32 ms | 2.13 | 1.76 | |

**Held requests** (d03c545e). An empty answer is cheap for a link, but not for a small host that makes thousands a second from 16 threads. So a holder keeps a request until it has a place and a piece,
and one thread keeps requests open at eight neighbours. With 24 hosts at 0.2 Gbit/s on ten cores, that took 1.85 and 1.87 where polling took 2.21 and 2.27. With 8 hosts at 1 Gbit/s it was no better: 1.47 to 1.58, against 1.43.

**The source's load.** 256 hosts at 20 Mbit/s on those cores then did not finish in 110 s. Each joined five times a second and kept a request at the source, whose answers came too late, so all took it for silent.
Joins are now 5 ms apart over the whole crowd, and about 32 hosts ask the source at a time. With that, a core for the source and an MTU of 9,000, they finished in 3.5, or 2.7 with four neighbours.
The cores were full, and the first of those changes was not enough alone, so this shows only that it ends.

**How many at once.** A throwaway fluid model, with fair sharing and no delay, took the cores out of the question. With 480 pieces, and pullers that take three at once:

| Hosts | Sends | Time | Variants |
|---|---|---|---|
| 256 | 2 | 1.36 | 4 neighbours 1.44; 12 neighbours 1.39; oldest piece first 1.35; pullers that take two, 1.12 |
| 256 | **3** | 1.10 | |
| 1,024 | 2 | 1.44 | |
| 1,024 | **3** | 1.15 | |

So what matters is that the two numbers are equal. Two more places for the source's first copy, which had seemed the obvious cure, gained nothing there, and were removed.
On real processes, 24 hosts at 0.25 Gbit/s then went from 1.55 and 1.51 to 1.31 and 1.34.

**A wrong turn.** Slow links were first tried with pieces of 256 KiB or less, and took up to 6. A run of 256 polling hosts that filled 31 cores had such pieces too, so it proves less than it seemed to. A sender hears of so short a response's arrival only with the next call, so each piece kept its place for 250 ms. Such a piece now keeps none.

The result, by `scripts/bench-checkpoints` on 32 cores, with every copy compared:

| 500 MB to 24 hosts at 1 Gbit/s | Time | Copies from the source |
|---|---|---|
| As it is | 1.43, 1.46 | 1.22, 1.25 |
| `--one-core` | 2.00 (the machine's first), 1.49, 1.49 | 1.53, 1.30, 1.33 |
| With `--rate-known` too | 1.45 | 1.17 |
| `--one-core --faults`: the spared; all | 1.67; 2.01 | 1.58 |

Two things remain. Where cores are crowded, a known rate costs much: 2.5 against 1.5. And steps beside the pull miss their aim of 1.5 times the quiet P99: 5.9 ms against 1.7, and at P50 2.6 against 0.56.
They come from other processes, through queues with no priorities, so the pullers' bulk lanes do not know of them.

Both were traced at 0c9555ea, which samples every queue, on 32 cores with `--hosts 12 --mb 250 --steps`. Each row is one run, and quiet steps took 0.6 ms, or 1.2 at P99.

| | Bytes in a send | The pullers' CPU, s | Port queue P90; P99, ms | NIC queue P90; P99 | Steps P50; P99 |
|---|---|---|---|---|---|
| The rate unknown | 9,900 | 34 | 2.2; 3.5 | 1.8; 3.0 | 4.4; 8.3 |
| The rate known | 7,100 | 53 | 0.6; 1.6 | 0; 0 | 1.8; 4.8 |
| The same, with bursts and grants of at least 32 KB | 11,500 | 38 | 1.1; 1.9 | 0; 0 | 2.1; 4.7 |

- **A known rate costs processor time.** A burst is then 18 to 100 µs of the link, which at 1 Gbit/s is 2 to 12 KB. On ten cores that doubled the wakings, and the bulk threads had 72% of all samples. The floor removes most of the cost.
  It was not kept, since at this rate it puts 260 µs of bulk ahead of every short call, and has not been judged on the scoreboard.
- **Steps wait in the bulk lane's queues.** A step of twelve calls meets the longest of them. Each host takes three pieces of 1 MiB at a time, from senders that keep changing.
  With the rate known, the queues explain about half of the rise. The rest was not isolated.

## On many machines

200 VMs of one core each, capped at 100 Mbit/s, pulled 500 MB. One copy took 53.6 s, and the link allows 42. Every finished copy was exact.

| | First host | Median | Last | Copies from the source |
|---|---|---|---|---|
| An earlier build, before the source's load was bounded | 74 s | 94 | 119 | 1.75 |
| With that, and two sends | 85 | 92 | 100 at P95; two had not ended at 105 | 1.67 |

That is about 2.0, and misses 1.5. Three sends have not run there. A lone puller then had 16 pieces in flight, which is 1.3 s of that link; it now begins with four.

## Links, rivals and versions

| Fault | Mend | Not chosen |
|---|---|---|
| A push followed links to anywhere | Its root is its folder, or the model's in a hub's cache | An option, which every push of a hub's model would need |
| An old draft kept the disk full, and two versions removed each other's drafts | A draft goes if its lock is free, if it is the older and the disk is full, or once the name is taken | Judging by age, which takes a paused copy for dead |
| A resume followed a switched `latest` | The source tells the puller where the name led | |
| A change through a map in tmpfs moved no time, so the old manifest was offered: a wrong answer, found by the audit | A survey goes by each file's ticket, which has its lease. Without the leases it hashes again | Keeping every lease for good, which takes a descriptor a file and pins deleted ones |

## The draft needs no lock

A file's draft has one writer, which takes locks and copies to arrange. A folder's draft is named by its manifest's hash, and only blocks with that manifest's hashes are written to it. So any number of writers write the same bytes.
Two hazards were left. A file that was deleted and made again would have holes, so files are made once, before the draft has its name. And a draft that is being removed could be committed, so it is renamed first.

Earlier versions are found beside the destination, with no option. Their blocks are copied, since a hard link would let a change to one version spoil the other.

## Runs

| | |
|---|---|
| 10,000 files of 16 KB on ext4, two runs on a busy machine | 2.5 s each; `rsync -r --fsync` took 58 and 39 |
| SmolLM2-135M-Instruct from a hub's cache, with its links | pulled and pushed with no difference, and `transformers` generated text from the pulled copy |

## One file

4 GB on tmpfs, with four cores an end, move at 13.2 to 14.0 Gbit/s in a pull and 12.7 to 13.5 in a push. In the same run `dd bs=2M` copied that file at 12.8 to 14.4, and wrote zeros at 16.8.
So `cp` is at 0.8 of what one thread can write, and most of its receiver's profile is the kernel's new pages. Nothing was changed for this.
Eight pieces in flight gave 15.5 for 13.4 on one machine and nothing on another, and would double a transfer's bound on memory. Writing through a map from several threads might pass that limit. It was not tried, since a full disk would then raise SIGBUS.
