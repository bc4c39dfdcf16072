# Journal

Each entry records a problem, the options with their numbers, and the wrong guesses. Entries are not kept up to date, so their rule numbers,
names and figures are those of their day. [The guides](../docs/README.md) say what holds now.

| Folder | Holds |
|---|---|
| [`decisions/`](decisions/README.md) | One entry for each design decision, listed by subject |
| [`runs/`](runs/README.md) | Measurements, audits, reviews, and the record of tests that changed |
| [`bugs/open/`](bugs/open) | Each open bug: how it showed, its cause, and what was tried. [The known issues](../docs/known-issues.md) are made from these |
| [`bugs/fixed/`](bugs/fixed) | Each mended bug, with its fix and its test |

*The first version* and *the second* are the two lanes before and after their first rebuilding. The second ended with 694d3396, the first release, and *the third* is what followed.
A name such as `known-3` is the one that an independent review of 416700f gave a bug, and one such as W5 is from [what the first docs excused](runs/what-the-first-docs-excused.md).

Each *independent review* or *audit* here was made by a language model that had not written the code. No person outside the project has reviewed it.
Releases before 0.2.0 all called themselves 0.1.0, so entries name them by commit: 694d3396, 44806875 and bcfcbf23. 748e6fc is the first version that did the main job.
