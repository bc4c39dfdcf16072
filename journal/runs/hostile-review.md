# What a hostile reading of the protocol found

The first version of `crates/proto` passed its own tests. It was then read line by line for wrong verdicts, double
execution, reused nonces, panics, unbounded memory, amplification and stalls. Each suspicion was turned into a test
before anything was changed. No wrong verdict, double execution or reused nonce was found. These five were.

| Found | How it showed | Fix |
|---|---|---|
| A peer with the key could crash the express lane. Our own `short_bytes` was limited to 40,000, but the peer's was not, and a head is written into one send | `range end index 66224 out of range for slice of length 65507`. The fuzzer, started on the unfixed code, found it too, in about a minute | Such terms are malformed (M1) |
| With little memory, nothing ever moved. "The first message always fits" was judged by bytes held, and the heads of waiting messages count as held | 500 messages of 200 KB into 1 MB: calls failed that the link could carry in 90 ms | Count buffers, not bytes (A5) |
| A receiver's own pause was taken for a round trip, and kept for the next message | After a pause of 1.5 s, a lost grant cost 1.52 s | A sample is at most 50 ms, as in the express lane |
| The gap between a sender's calls back came from the latest grant's `patience`, which may be 71 minutes, and held for all its receivers | Two later messages between honest hosts took 15.3 ms; now under 7 | At most 5 ms |
| A request's time was counted from when the lane read it, so a server that had been blocked or paused ran requests whose callers had long given up | A call with a 50 ms timeout ran after 100 ms | The kernel stamps arrivals, and time in the socket counts (D1) |

The kernel's stamp is by the wall clock, which can be stepped. So it is believed only up to the time since the socket
was last seen empty, on the monotonic clock. Passing the stamp to the protocol as "now" would have been less code, but
a caller would then set timers in the past and overstate the time left of the calls that it launches.

## Wrong guesses

- The first test of the pause passed on the unfixed code. It dropped only the first grant, and a second one overtook
  it, so the gap was mended at once. It takes the loss of all open grants to wait for the timer.
- The soak's heap crept up by about 130 KB a minute, or 270 bytes for each peer that had gone, which looked like a
  leak. But opening and closing 2,800 endpoints left the heap the same to the byte, and with the pool of short
  buffers turned off the soak gained 20 KB in its last four minutes of twelve (39,960 to 39,980 KB). The pool never
  shrinks, so it follows the worst moment so far, up to its limit of 4 MiB for each size.

## Seen, and left

`docs/security.md` tells users of each of these.

- **A copy of a hello that outruns the real one** binds the session to the copier's address. Signing the caller's
  address would stop it, but no longer work through anything that rewrites addresses. Whoever can outrun packets is
  treated as one who can drop them.
- **A forged reset** of 9 bytes prompts a hello of 78. A real one has to be heeded at once, and can be no longer than
  the shortest packet that provokes it.
- **A flood of hellos slows honest calls.** With one thread sending them as fast as it could, on a crowded machine, steps took 40 to 80 ms on
  average against 2 ms under as much junk. None failed. A limit on hellos would keep sessions fast but shut newcomers out,
  and a replay passes any check of the key. It was not tried.
- **Members are not protected from each other's greed**, only bounded.

## Closed later

- **The reset** is now as long as a hello, and callers pad their packets to that length, so it is still no longer than what provokes it.
- **The copied hello** cannot take a live session any more. A server cannot tell a copy from a caller that has moved, except by time: the real hello is
  answered within a round trip, and one that has moved keeps asking. Remembering the first sighting would cost memory for each session, so the hello
  says, under its signature, how long the caller has been greeting. A first hello can still be outrun. Binding the session to its first frame instead was considered, and
  only moves the race to that frame.
- **The pool of short buffers** gives up one buffer in every 251 loans, while half of a size is free and it holds over 256 KiB.

With those hellos no longer held back, the fuzzer ended an honest call after 23,000 inputs. I had thought only of a copy sent to the same server. Any other member
also answers one, with a new session, which looks like a restart. So a caller now gives the real server 10 ms to vouch, and a true restart is noticed that much later.

## The soak and the fuzzers before the release

| Commit | Calls | Failed | Peers gone | Heap at 5, 10, 20, 30 min (MB) | Resident, likewise |
|---|---|---|---|---|---|
| 0ead549 | 11.1 million | 0 | 15,406 | 43.8, 44.4, 46.2, 46.6 | 249, 255, 262, 261 |
| f470cf6 | 14.7 million | 0 | 20,354 | 43.3, 43.6, 44.2, 44.5 | 251, 257, 258, 259 |
| 8172061 | 12.8 million | 36 | 17,766 | 43.0, 42.9, 43.7, 43.1 | 257, 264, 261, 270 |

The heap used to creep, mostly in the pool of short buffers, which now [shrinks after a burst](hostile-review.md). The test fails on 10% between the two halves of the run.
The 36 calls were one step that ended "outcome unknown: the peer restarted". A new peer on the port of one that had just closed
did that every time in a test, so an endpoint now [tells its callers when it closes](../decisions/saying-goodbye.md). The soak did not record its ports.

`traitor` found one bug, a panic, in its first minutes. Each fuzzer then had an hour summed over several commits, and another at 8172061, and only the `stranger` input above failed.

## The fuzzers on wire version 2

Each ran for ten minutes, side by side on three cores that builds and tests also used, from the kept inputs. The code had the clocks, goodbyes and untied welcomes of version 2. None found anything.

| Target | Inputs | Edges covered |
|---|---|---|
| `parser` | 119,638,998 | 248 |
| `outsider` | 52,475 | 3,781 |
| `insider` | 122,504 | 5,237 |
