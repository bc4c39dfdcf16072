# The runtime's folders

## The problem

`crates/lanebreak/src` had 59 loose files, tests included, beside 13 folders, and most of them formed one cycle of imports. A reader could not tell which part a file belonged to.

## Options

| | |
|---|---|
| Sort the loose files into folders by subject | It shows the parts, but leaves the cycle between them |
| No cycle between any two modules | The express lane, the handlers and a call's slot refer to each other by design: a pass runs handlers, and a handler's answer starts a pass. Parting them takes traits on the short call's path. Not tried |
| **Four layers** | Chosen. `endpoint`, `calling`, `lanes` and `base` each import only those after it. **Cycles remain within `lanes`, and within `calling`** |

## What had to move

About a dozen imports pointed upwards. Each was a type or a constant in the wrong place, and none needed a trait:

- A held call's `Check` went to the lane that makes it, and its answer stayed with the names.
- The lane takes a peer's hash, and the spans take anything that can be displayed, in place of `Peer`.
- `Reader::of_replies`, `Service::call_as`, `Choice::avoid` and TCP's settings take an `Endpoint` or a `Builder`, so they went to `endpoint`.

No test checks the order of the layers.

## What was not done

- **The product grew.** `scripts/count-source bcfcbf23 HEAD` has the lines. The express lane kept its congestion windows beside the gates, and gained pages. Certificates and TCP added 3,600 lines. Of the dead code that a review had listed, the network in memory went.
- `base/latest.rs` stays in place of `arc-swap`, which would allocate each time that a pass publishes its counters.
- **The audit has one launcher, `lab/audit/run`, but still three ways to inflict faults**: a bridge of namespaces, a relay, and a stage for whole programs.
- **The lab still has more than one TCP baseline.** The audit's own shares no code with what it judges, on purpose. The benchmarks of fleets, lookups and stores each have a small one too.

Merging those was not tried. It would have changed the instruments just before the last audit and the last figures.
