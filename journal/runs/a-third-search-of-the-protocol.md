# A third search of the protocol

An independent review read the express lane for wrong answers in what wire version 2 has added: deadlines on the server's clock, CLOCK, CLOSED, the tied WELCOME and the reserve of answers.
It did not read the bulk lane or the congestion window.

**It found no handler that ran twice, no false outcome, no response for another call, no reused nonce, no accepted replay, and no memory without bound.** It found four lesser bugs, all mended.

| Bug | Shown by |
|---|---|
| [A request that was held for 36 minutes started its handler](../bugs/fixed/bug-a-deadline-came-round.md) | a virtual clock |
| [A step forward of a caller's wall clock put its deadlines off](../bugs/fixed/bug-a-clock-that-steps-forward-puts-deadlines-off.md) | reading, and a unit test |
| [An endpoint that was closing sent a hedged call to its backup](../bugs/fixed/bug-a-closing-caller-sent-a-backup.md) | a virtual clock, and the swarm |
| [A forged welcome made a caller ask for untied ones](../bugs/fixed/bug-a-forged-welcome-untied-the-next.md) | a raw socket |

## What the checks did not reach

Neither the model nor the swarm ever closed a server, and the swarm did not check when a handler might start.

- **The model** now closes servers. It finds no counterexample in 1.3 million more states, and finds one for each of three ways to break rule S3. It still has no clocks.
- **The swarm's** seeds from 40,000,000,000 on close endpoints, and check each `start_by` against its caller's deadline, on clocks whose readings come round.
  Of the first 1,000, 44 catch a CLOSED that names the floor, and 775 a server that ignores `start_by`.

Neither has an outsider or a rewritten address, so the tied WELCOME rests on its own tests and the fuzzer.

## New seeds

    lanebreak swarm --seeds 47310000000..47310250000

| Seeds from | How many | On | Failed |
|---|---|---|---|
| 7,310,000,000, and the same in each of the next three ranges | 100,000 in all | the code as it was | none |
| 47,310,000,000 | 250,000 | the mended protocol, with assertions | none |
