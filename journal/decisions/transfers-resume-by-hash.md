# Transfers resume by comparing bytes

## The problem

A transfer must resume after either end restarts, and must never join the start of one version to the end of another.
After a restart, the destination has a draft, and somebody has to decide how much of it to believe.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Name the version by the file's length and times, and keep a journal of the pieces written | Bytes in memory have no such name, so a restarted pusher could not resume. The journal must not run ahead of the data after a power cut, which takes a sync for every piece or so |
| Name the version by a hash of the whole object | Every transfer reads its source once before it starts, to help the few that resume. It still needs the journal |
| Believe nothing: compare each piece of the draft with the source, by hash | Taken |

A fresh transfer hashes nothing. A resumed one reads what had arrived, at both ends. The draft is the only state on
disk, so a hole, a torn write and an older version are all one case: the hashes differ and the piece is sent. The same
pass serves a push and a pull, a restart, and an object that is replaced during a pull.

Within one pass a ticket keeps the version fixed. For a pull it stands for the file's inode, length and times, which
are checked again after each read. For a push the server chooses it, anew at every beginning. Letting the pusher choose
was the first idea, and is wrong: a late repeat of its opening call would give it back a draft that a rival had written
to meanwhile.

## Silence and overload look alike

A piece that times out may mean a dead peer, which must end the transfer within 2 s, or a full link, which must never
end it. So pieces decide nothing. After 100 ms without an answer the peer is pinged in the express lane, which bulk does
not delay, and 1.6 s without a reply is silence. With the bulk port blocked the pings succeed for ever, hence a second
limit of 30 s without a piece; a push and a pull through such a hop both ended after 31 s.

## What was measured

Pieces start at 128 KiB, double while they take under 150 ms and halve over 600 ms, with four under way. Those numbers
come from the 2 s deadline and were not tuned. `cargo run --release --example checkpoints`, 32 cores, one run each:

| 50 senders | Gbit/s | Longest without a piece | Receiver's memory | Worst short P99 over lone |
|---|---|---|---|---|
| 60 MB each | 8.83 | 242 ms | 45 MB | 3.2x |
| 1 GB each | 8.89 | 323 ms | 52 MB | 4.2x |

An earlier try with 100 MB each, confined to 12 cores that other work was using and with every thread sleeping, finished
byte-exact at 2.73 Gbit/s. Its call generator fell seconds behind, so its latencies meant nothing.

## What it costs

Each piece is copied once more at each end than a call's message. A request is one buffer, so a pushed piece is copied
in behind its header; and safe Rust cannot lend four windows of a caller's buffer to the lanes at once. Filling one
window at a time would save the copy on a pull and lose the overlap. Neither was measured.

## Fifty at once, on a disturbed machine

In a series before the release's, the short calls' P99 beside fifty pushes of 1 GB was 225 times their unloaded median (3.6 ms), and then 4.5 and 3.9
times. Shorter runs just afterwards gave 13.2, 3.8 and 3.3. Other measurements were disturbed in those minutes too, so the
machine was the likely cause, but it was not traced.

## An old answer is no sign of life

An audit saw a pull fail 2.27 s after its server was cut off, where two are promised. Pieces are awaited in order, and each answer counted as news from the peer when it was taken, not when it came.
So when a stuck piece timed out, the answers behind it, which were seconds old, called off the ping that was about to fail. Now an answer counts only if the transfer had to wait for it.
With half of the packets held for 1.3 s before the cut, 18 pulls of 48 had taken over 2 s. Now the longest of 48 takes 1.70.

That fix was half of one. A review found the same flaw in pings: when the disk is the slow end, every piece is ready when it is taken, so only pings vouch for the peer, and their answers wait too.
Two writes of 250 ms would have made it 2.1 s. A ping now vouches for the time at which it was sent.

The review also found that only pieces had the limit of 30 s, so a store that hung while opening an object held its transfer for ever. The limit now covers every call.
A commit had to be the exception, since a sync of many gigabytes can take longer and failing it would throw a finished push away. The server now answers a repeated commit with "busy", where each had taken a thread to wait on the lock.

## Fifty at once, on the first version

`cargo run --release --example checkpoints`. Three runs, on a 32-core virtual machine:

| | |
|---|---|
| Finished, byte-exact | 50 of 50 each time, at 8.93, 8.85 and 8.94 Gbit/s, with no packet dropped by a switch |
| Longest that a transfer went without finishing a piece | 384, 383 and 364 ms |
| Peak memory, the objects apart | 50, 52 and 50 MB at the receiver, and 7 MB at the one sender that was watched |
| Short calls' P99 over the unloaded median, for the worst caller and size | 3.3 times in each (57, 66 and 54 us); the aim is 10. None of 2 million a run failed |

That tail needs a calm machine: [one run](#fifty-at-once-on-a-disturbed-machine) on what was probably a disturbed one missed the aim by far.
