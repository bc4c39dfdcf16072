# A shorter specification

## The problem

At d6b6849f the protocol had 11,534 words, and six pages of specification had 24,468. Each change to a controller had added its formula, and a limit on words had been met by leaving out spaces and subjects.
R6 had a dozen formulas, but never said when a caller slows down. The copy of each constant had also begun to drift from the code:

| The pages said | The code does |
|---|---|
| A scheduled grant has 1 to 64 chunks, and any other is malformed (G2) | It may ask for up to 1 MiB, as W4 said |
| The crate `c` stands on `grpc` | It does not |
| A rotation's steps are two seconds apart in one page, and three in another | The guide's three are now the only figure |

## Options

| Option | Result |
|---|---|
| Squeeze the sentences further | That had been tried. R4 to R7 came under 900 words, and could not be read |
| Move the policies to a second page | Not built. It saves no word, and keeps a second copy of every constant |
| **Keep what is required, and give each policy in outline** | About 6,200 words. R4 to R8, G3 to G8 and B have about 1,350 |

Every rule keeps its number, since code and tests cite nearly all of them. A policy names its file, where the constants already stood with their reasons.
The cost is that the controllers can no longer be rebuilt from the page alone. `git show d6b6849f:docs/protocol.md` has their last full transcription.
The architecture lost its two tables from questions to files, since each rule now names its own.

## The list of promises

Rewording 187 promises would have saved perhaps 500 words, and each new sentence could have been weaker than the old. So all keep their words, which a comparison of the rows confirmed.
The column *Judged by* was the audit's configuration, and was out of date for two of its three parts. It became `lab/audit/library/promises.py`, with the same promises for each of 1,344 pairs of rule and scene, and `lab/audit/other-tests.md`.
[What the first docs excused](../runs/what-the-first-docs-excused.md) moved here.

## Words in the code

Older entries use the names on the left.

| Was | Is |
|---|---|
| turn, of a thread | pass |
| turn, of a waiting message | fairness grant |
| `Turn`, in the server | `Context` |
| pressed | CPU-limited |
| scout | probing flow |
| absent | unresponsive |
| mail | command |
| vigil | spin |
| own thread | background thread |

`Doubt` stays, since it is in the public API of 0.1.0, and so does a commit's `turn`, which is a folder's name on disk. No metric had a private word.

## The guides, checked against the old ones

A second reading of [the shortened guides](a-short-manual.md) beside those of d6b6849f found sixteen limits or conditions that had gone and still hold. They are back.
The one that had made a sentence wrong was that a stale address is not used once the resolver denies the name.
