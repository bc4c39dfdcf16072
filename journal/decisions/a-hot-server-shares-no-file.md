# A hot server shares no file, and deals its sessions

**The problem.** The hot host of `lanebreak mesh hot` failed about a million calls in every run. All serving partitions wrote their watermarks to one file, under one lock.
Callers also picked a serving partition at random. With 20 peers and eight partitions, one reader gets five or more peers in 64% of runs.

**Chosen.** Each serving partition has a file, and writes once for a run of one session's requests. The server gives each new session to the partition that has the fewest.

## Figures

On an idle 32-core VM, three runs each, in turn. *Before* is 9d9b7178, and *both* is b98d60a4. *Files alone* is that commit with the dealer bypassed.

    lanebreak bench --only call-rate
    unshare -Ur lanebreak mesh busy hot --transport lanebreak --milliseconds 3000

| | Before | Files alone | Both |
|---|---|---|---|
| Call rate from Tokio, thousands a second | 255; 244; 258 | 609; 558; 623 | 615; 596; 609 |
| With four polling threads | 294; 309; 331 | 378; 390; 428 | 386; 392; 401 |
| `hot`: failed calls | 1,181,990; 959,236; 954,449 | 0; 0; 0 | 0; 0; **2** |
| `hot`: step P99, ms | 2,160; 2,060; 2,058 | 84.9; 4.1; 12.8 | 4.2; 5.3; 3.0 |
| `busy`: step P99, ms | 1.7; 1.8; 1.5 | 10.4; 1.6; 1.6 | 1.4; 1.7; 1.7 |
| `busy`: CPU, us a call | 25.6; 25.7; 25.2 | 25.1; 24.8; 24.2 | 24.2; 24.9; 24.6 |

The files bring the whole gain in rate. Dealing takes away the unlucky runs, and gains nothing in a lucky one. The two failed calls were not traced.
The files and the single write were not timed apart.

## What a successor finds

A session lies whole in one file, and a successor concludes nothing from a session that it does not find. So a missing file makes only its own sessions' calls *unknown*.
Every partition looks in every file, including those of a predecessor that had more cores. The first file keeps the name that bcfcbf23 gives its only one.
`crates/lanebreak/tests/crash.rs` tests more cores, fewer cores and a missing file.

All eight mixes of caller, crashed server and successor were run with this code and bcfcbf23, with 16 callers. No call ran twice. Only a downgrade lost anything:
bcfcbf23 reads one file, so 14 of 16 calls ended *unknown*.

## Options

| Option | Verdict |
|---|---|
| Make each file at its first session | Not built. It saves descriptors, but fails in a process that drops its rights after binding |
| Sweep the folder as each file is taken, as before | Eight sweeps of eight times the files. It is now swept once for each endpoint |
| A feature bit for dealing | Needless. A caller takes its session's name as given, and its packets carry the name's route |
| A table of nonces, to send a repeated HELLO to the same partition | Forged hellos could evict entries. A fixed array by hash cannot lose a choice: colliding hellos share one |
| Deal by busy time | Not built. Peers that connect together are all idle, and would all go to the partition that is quietest then |

**Left.** Sessions count alike, however busy. A HELLO that names a session stays with that session's partition even if it has died, so callers that outlive a bcfcbf23 server keep its random choice.
