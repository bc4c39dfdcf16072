# A later change hides a folder's last step, so a pull takes remains or loses its pins

Found as: an independent review of the fix for suspects-1

Kind: Wrong answers

Users see: A pull that begins while a folder's removal has paused can succeed with the remains, if the last name to go was a hard link to another file there, or if the folder's time was then set back. The other way round, a pull fails as `Changed` when its whole folder is removed, if the files were saved by renames and then linked or given new modes, or if an excluded file came or went after the save. `cp -r --version` prevents both.

## How it showed

Each line ran before a `cp -r`, and a removal followed during it. Each showed in every one of two or three runs, and not without its last step.

| Before the pull | The pull | 0e476101 |
|---|---|---|
| `ln c best`, and later `rm best` | Confirms the remains (Q96) | The same |
| `rm d`, and the folder's time is set back | Confirms the remains (Q96) | The same |
| Files are written, renamed 50 ms later, and then get `cp -al` or `chmod` | `Changed` (R143, R145) | Delivers |
| An excluded log appears over a second after the save, or is removed | `Changed` (R140, R143) | Delivers |

## Cause

The source learns whether a folder's last change was a removal from the times that it finds as it pins (`folders/dates.rs`). An inode keeps only its last time of change.
The removal of a link leaves the times of a rename onto the file's other name. A new link or mode overwrites the time of a rename, and an excluded file overwrites that of its folder.

## What was considered

| Cure | Verdict |
|---|---|
| Trust no time of change | It mends the first row, but every save by renames would lose its pins |
| Count a folder's time of change too | It mends the second, but every folder that was renamed into place would lose its pins |
| Watch every served folder before anybody pulls it | It would tell all four apart, so this is no limit. It needs a watch for each folder of the store, and a restart loses what it knew. Not built |

## Test

Expected failures in `crates/transfer/tests/folders/pins.rs`: `remains_are_not_delivered_though_their_times_do_not_show_the_first_removal` and `a_whole_version_outlasts_its_folder_after_new_links_and_changes_to_excluded_files`.
