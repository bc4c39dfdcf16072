# A crowd missed a file, and a pull lost its pins, after a pull of the same contents

Found as: an independent review of 0e476101, suspects-12 and tools-11

## How it showed

| After a pull with `--exclude`, or of a `cp -al` of the folder | The next pulls |
|---|---|
| The excluded file is added, and the source dies 7 s later | All succeeded without that file |
| The folder is removed 7 s into the pull | Failed, though the version should have been pinned |

## Cause

A puller's calls named a manifest's ID. Two offers can have one ID, and the source took the first: its lookout had other exclusions, and only its pins were renewed.

## Fix

Each offer has a random ID, which its listing gives and every later call names. See [the rule for one whole version](../../decisions/one-whole-version.md).

## Test

`a_puller_is_warned_of_a_file_that_an_earlier_pull_of_the_same_contents_would_have_left_out` in `crates/transfer/tests/folders/peers.rs`, `a_pull_keeps_its_pins_after_a_pull_of_another_folder_with_the_same_contents` in `pins.rs`, and the model.

## Cost

Both ends of a folder's pull must have this release. Otherwise the puller says so.
Hosts that pull the same contents from different folders, or with different patterns, no longer serve each other. After a restart of the source, neither does a host that had finished before it.
