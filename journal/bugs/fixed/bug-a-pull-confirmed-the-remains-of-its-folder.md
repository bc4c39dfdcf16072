# A pull confirmed an empty folder while its source was being removed

Found as: an independent review, files-1 and ops-2

## How it showed

A host pulled `runs/latest` while the operator ran `ln -sfn step-200 latest; rm -r step-100`. In 6 of 14 pulls, `cp -r` exited 0 with an empty folder. The others failed, though `latest` led to a whole folder.
A pull also confirmed an empty folder when its server came back two seconds before its volume was mounted.

## Cause

A failed read made the pull list its folder again. `rm` takes a while to free each large file, so the remains held still for a whole survey, and counted as a new version. If the folder went during the survey, the error lost its kind, and the pull did not fall back on the user's name.

## Fix

`folders/origin.rs` chooses a pull's version. A listing names its folder by a path with no link in it. If that folder has lost entries and gained none, the pull asks for the user's name again, and fails as `Changed` if that leads to the same folder.
A survey applies the same rule between its two walks, and tells every puller that waits. Those walks end at least a second after the folder last gained or lost an entry, for a copy that begins during the removal.

The first fix told folders apart by their inode too, so that a smaller one could be renamed to the name. A bare mount point would have passed for that, and so would `rm -r` and `mkdir`.
Taking the remains after a quiet time was considered and not built: see [the decision](../../decisions/when-a-source-is-finished.md).

## Test

In `crates/transfer/tests/folders/changes.rs`. Each failed without the fix.

- `a_pull_does_not_take_the_remains_of_its_folder_for_a_version`
- `a_pull_whose_folder_is_being_removed_goes_where_its_link_leads_now`
- `a_pull_does_not_take_an_empty_folder_that_has_its_folders_name_after_a_restart`
- `a_removal_that_begins_while_a_folder_is_hashed_fails_its_copy`
- `a_folder_is_not_copied_within_a_second_of_gaining_or_losing_a_file`

## Cost

A pull fails if one file is deliberately removed during it, or if its folder is swapped for one with only some of the same names, and must be run again. A folder that has only just been written waits for up to a second.

## Review

An independent review attacked the fix. Each test here failed before its mend, but for the last, which pins the encoding.

| Find | Fault | Mend | Test |
|---|---|---|---|
| copies-2 | The server died while it hashed, so the pull had no manifest to compare the bare mount point with | A listing tells the folder's size as soon as it has been walked. Under half of that is remains | `a_pull_takes_no_bare_mount_point_though_that_has_a_file_or_the_server_died_while_hashing` |
| copies-6 | One new file, such as `.keep`, made a mount point a version | A folder that has lost entries and over half its bytes is remains, whatever it has gained | The same |
| copies-4 | A file that was renamed over another failed the pull, since a name had gone | New contents count as new | `a_file_that_is_renamed_over_another_makes_a_new_version` |
| copies-1 | This fix and that of slow links had changed three messages, so no folder passed between releases | The messages are as they were. What is new is an optional end, or a further variant | `listings_and_pushes_are_encoded_as_in_the_first_release_that_had_folders` |
