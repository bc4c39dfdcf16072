# A TCP neighbour amid jitter now and then stalls or fails a call

Found as: a simulated test, when an unrelated fix drew its runs anew

Kind: Waits of over 500 ms, and queues

Users see: In simulation, if every switch port has 24 ms of jitter and other programs' TCP overflows one port, one run in dozens stalls a message for 0.7 s or fails a call.

## How it showed

The generated load 30,020,244 passed on its test's 24 draws. With [a peer's silence counted from its latest answer](../fixed/bug-a-member-that-had-just-answered-passed-for-silent.md), draw 10 stalled a message for 684 ms.
Without that change, draw 85 fails calls. A hello that is one to three bytes longer fails the test too. So it passed by luck.

## Cause

There are two. The call that failed, on both draws that were read, is a response of 1 MB to the flooded host, which the bulk lane does not finish in 1.9 s. The stall holds up all of that host's short calls at once, so it is probably
[its shared window](bug-rare-loss-or-jitter-shuts-the-shared-window.md). Those draws had tuned hosts.

## What was tried

Nothing.

## Test

An expected failure in `lab/sim/tests/sim/long_messages.rs`. **It is weaker than it was:** its first 24 draws still may fail no call, but three of them may stall for under a second.
The change did not make such draws more common. Of 160, 44806875 fails a call on two and stalls on two, and 8d487d07 fails one on three and stalls on one.

    cargo test -p lanebreak-sim --test sim neighbour_amid_jitter_on_any_draw

## Measured again

At d84114cc, of draws 1 to 160, draws 37, 101 and 108 each fail the same call, whose response has 1 MB. Draw 93 stalls for 594 ms. No cure was tried.
