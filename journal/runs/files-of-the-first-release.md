# Files of the first release, and files that people write

## What 694d3396 stored

No test used files that this release had written. [`make`](../../lab/cli/tests/format-1/make) now ran its command, and kept what it left: two keys, a file of both, and served folders on ext4 and on FUSE with the drafts of killed pushes and of a pull.
[The tests](../../lab/cli/tests/operating/format_1.rs) passed with no change to the product. Every object is served whole, alone and in a folder. No draft is served, and none is in the way of a new copy.

An old draft is not resumed. One on a local disk is removed by the next copy to its name. One on a shared file system stays until somebody deletes it, as the changelog says.

## Its guides

The README and the nine guides of 694d3396 that have examples were put in the place of today's, at e73bcd7c. Every Rust and Python example that the tests of documents find in them ran unchanged, and the Python ones passed the type checker.

## What people write

The product reads two such files: keys, and a service's members. Four samples were saved again in 57 forms, as editors, Windows and spreadsheets would save them.

| File | Same result | Refused, with the cause | Another result |
|---|---|---|---|
| Keys | 19 | 2 that were empty | 0 |
| Members | 26 | 5 with titles, remarks or fences. The error names the line and the word | 5 from which members had been removed on purpose. An empty file is a service with no members |

Nothing was misread, and nothing was changed.
