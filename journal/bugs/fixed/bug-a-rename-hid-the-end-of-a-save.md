# A pull delivered half of a save whose folder was then renamed or removed

Found as: an independent review of [pinned versions](../../decisions/a-pull-pins-its-version.md), before they were released

## How it showed

| The folder during a pull | The pull |
|---|---|
| A save has rested for a second, writes its last shard, and renames its folder at once | Succeeded without that shard, or with the last save's |
| It is removed, and what has its name then cannot be listed, or a link in it leads nowhere | Failed as refused, though it had every block |
| Its removal takes 15 seconds | Failed as `Changed`, though it had every block |
| It is not pinned, and is replaced. A removal of the replacement stops half way | Succeeded with the remains |

## Cause

The puller guessed from its last listing whether its version had only been removed. A lookout at the source was to report earlier writes, but looked by path, every 200 ms, and only while the puller was fetching.

In the last case, the puller took a folder that it had seen shrink if that was another than the one it had first chosen.

## Options

| Option | Verdict |
|---|---|
| Call it a limit | It is none, since the kernel can report each write |
| Look through a descriptor of the folder | It follows a rename, but a removal still hides a write |
| Fail whenever the folder has gone | This was bcfcbf23. It fails every pull whose checkpoint is rotated away |
| **Chosen:** `inotify`, and the source decides | The puller's guesses and the lookout for a lone puller have gone |

## Fix

The pins include a watch of each file and folder (`folders/watch.rs`). The puller's last listing names the version that has arrived. The source answers `Outlived` if the folder has lost an entry or its name,
no volume has gone, the watch has seen no write, and each pinned file has its old time. Without that answer a version is delivered only if the source still has it. So a source of bcfcbf23 behaves as it did.

An answer that a folder is shrinking now says which folder, and the puller takes that name again only if it leads to another.

That first fix watched the version's entries, and a further review found two writes that escaped it. A link's target outside the folder was replaced by a rename. And a push committed into a subfolder that it was still making, which is no entry.
Watching those places too would have mended only the two cases. Instead `Tree::depends_only_on` lists each folder once the watch is on, and `Outlived` needs every name and every link's target to be an entry. So a model hub's snapshot, whose links lead through `..`, fails if it is removed during its pull.

A pull that resumed after an outage also failed though its version was pinned, since only its last look named that version. Its first look after an outage now does.

## Test

In `crates/transfer/tests/folders/pins.rs`:

- `a_version_that_is_written_to_and_renamed_at_once_is_not_delivered`
- `a_pull_delivers_its_whole_version_though_what_has_its_name_then_cannot_be_listed`
- `a_version_that_is_written_to_behind_a_link_and_then_renamed_is_not_delivered`, `a_version_that_gains_a_pushed_subfolder_and_is_then_renamed_is_not_delivered`
- `a_pull_that_is_resumed_after_an_outage_gets_its_pinned_version_though_the_folder_has_gone`
- `an_unpinned_pull_does_not_take_what_a_removal_leaves_of_the_folder_that_replaced_its_own`

## Cost

An `inotify` instance for each pinned version, and a watch for each of its entries. A user has 128 instances by default, and beyond that nothing is pinned.
