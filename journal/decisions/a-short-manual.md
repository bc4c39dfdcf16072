# A short manual

## The problem

At d6b6849f the guides and the lab's pages had 32,100 words, of which 13,000 were on nine pages about the lab and the tests. An independent review had found that guides listed every corner of a mechanism.
Earlier attempts to shorten them had kept every fact and removed the connecting words, which left sentences such as "A dead commit leaves hard links to both files".

## The options

| Option | Result |
|---|---|
| Shorten the sentences further | Rejected: that is what had made the pages hard to read |
| Keep only what a user must do or know. Leave mechanisms to the modules' comments, and options to `--help` | 13,800 words. A comparison with the old pages showed that it had lost limits that users do meet and that no public reference states: which of two pushes wins, what a NAT's rebinding costs, how many blocking handlers run, and the options on which SGLang's engines must agree |
| The same, with those limits restored | Chosen: 14,700 words |

## Where the rest went

| What | Where | Words |
|---|---|---|
| The lab's file formats, scenarios, racks, simulator's model and other transports | READMEs in `lab/workload`, `lab/runner`, `lab/sim` and `lab/peers` | 4,900 |
| Tables of measurements | [Figures from the guides](../runs/figures-from-the-guides.md) | 1,700 |
| The insides of the switch, the lab's processes, a stream's pacing and a transfer's commit; tables of options; descriptions of each long test | Cut, since the modules' comments and `--help` describe them | the rest |

## Tests

No test was deleted or loosened. The example that captures packets moved from `deploying.md` to `lab.md`, where it has a step, a shard and 1% loss in place of one call.
The new `the_commands_in_the_guide_to_the_lab_work` runs it there.
