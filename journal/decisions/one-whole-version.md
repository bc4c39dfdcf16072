# The rule for one whole version

## The problem

Each review of [pins](a-pull-pins-its-version.md) had found a wrong success, and each cure had answered one order of events. A review of 0e476101 found three more, and a failed copy:
[remains whose removal went on](../bugs/fixed/bug-a-pull-confirmed-remains-whose-removal-went-on.md), [two offers with one ID](../bugs/fixed/bug-a-crowd-was-watched-over-by-another-pulls-offer.md) and [a paused puller](../bugs/fixed/bug-a-paused-puller-took-no-news-for-good-news.md).

## The rule

A host commits a half-saved or half-removed version only if the writer has rested throughout the pull, or has gone on only as the source fell silent.

| Part | Owner |
|---|---|
| Every call names an offer: one folder, one set of patterns, one watch and one set of pins | `OfferId` |
| A pinned version outlasts a removal only if that cannot be a further step of something that began before the pull | `folders/dates.rs` |
| Without its source, a puller needs another puller that was listening, and the latest word among them must be no warning | `folders/word.rs` |

`folders/version_model_tests.rs` tries every order of a writer's steps, rounds of calls, two pauses or one cut, and the deaths of three pullers and their source. It does so for five writers, from each of their steps, with and without an exclusion.
It runs the product's `Dates` and `News`. The watch, the catalog and the timers are its own, so only the tests of real endpoints show that the code follows it there.
The rule was worked out first, and the model written with the code. With any one part taken out, it finds that part's bugs.

## The options

| For a removal during a pull | Verdict |
|---|---|
| Always fail | Safe, but pins would be of no use |
| Fail if the folder's time is later than each entry's time of change | The review's cure. A `cp -al` or a `chmod` after the first removal hides it |
| Compare with times of birth alone | Each save by a rename would look like a removal |
| Count any change within a second of the last write as part of the save | Simpler, but it confirms a removal that begins at once |
| **Chosen:** birth, last write, or a time of change that the parent shares | An excluded file counts only within a second of the save, since a later log could hide a removal |

| For a source that has died | Verdict |
|---|---|
| Always wait for it | Safe, but a crowd is promised to go on |
| Pass warnings on with offers of pieces | A puller in its last sync asks for none, and the warned pullers may have left |
| Trust a puller that has listened without a pause | One that is cut off cannot tell that from a death |
| **Chosen:** another puller as a witness | A puller that has been told of the end remembers it, so its peers may leave |

## What no rule can tell

The cases that fail are [a limit](../bugs/open/bug-a-pull-fails-if-its-pinned-version-looks-half-done.md). The model has no links and no times that are set by hand, and with those [the rule errs both ways](../bugs/open/bug-a-later-change-hides-a-folders-last-step.md).

| These look alike | The pull |
|---|---|
| A save that ends by deleting older shards, and the pruning of an older file | Fails as `Changed`. So a pinned version does not outlast every removal of files, and an error is preferred to a mix |
| A paused `rm -r`, and a folder that was pruned once and is now removed | Fails as `Changed` |
| A half-saved folder that is removed altogether, or remains that have gained a file, and a finished folder | Succeeds, as for [any folder at rest](../bugs/open/bug-a-folder-that-rests-half-saved-is-copied.md) |
| A removal within 10 ms of the last write, or of a new link or mode, and a save's own last step | Succeeds |
| A source that is cut off from each puller that is awake, and one that has died | Succeeds |

A witness may have missed about the last second of the source's life, or two in a crowd of 200. A puller believes the news of any peer that answers for its pass.
