# A review of pins, reruns and served key files

An independent review tried the fixes to transfers on real processes, beside 0e476101.

## Finds

| Find | State |
|---|---|
| [After a full disk, a rerun undid a later push](../bugs/fixed/bug-a-full-disk-let-a-rerun-undo-a-later-push.md) | Fixed |
| [A backup made an older save look new](../bugs/fixed/bug-a-backup-made-an-older-save-look-new.md) | Fixed |
| [A source read small files whole at each look](../bugs/fixed/bug-a-source-read-small-files-whole-at-every-look.md) | Fixed |
| [A later change hides a folder's last step](../bugs/open/bug-a-later-change-hides-a-folders-last-step.md) | Open |
| [R143 cannot hold with Q96](../bugs/open/bug-a-pull-fails-if-its-pinned-version-looks-half-done.md), and [nor can R173](../bugs/open/bug-pullers-wait-for-a-source-whose-death-nobody-saw.md) | Limits |
| The guide said that every copy of a key file is guarded, but one with none of the process's keys is served | The guide is corrected |

## What held

| Tried | Result |
|---|---|
| `rm -r` during a pull of a folder made by plain writes, `cp`, `cp -r`, Python's `push`, rsync or `cp -al` | 9 of 9 delivered |
| A rerun after SIGTERM, SIGKILL, one or two restarts, into a new subfolder, or after the later push had filled the disk | 5 of 5 superseded, and the next run succeeded |
| Pulls of six kinds of buffer that are changed, changed back and inserted again | 684 pulls: 611 whole, 73 `ObjectChanged`, no mix |
| Copies of a key file with a BOM, CRLF, capitals, comments, other roles or a new first key | 9 of 9 refused |
| A crowd whose source is killed, stopped, or paused and then killed | All finished |
| Four kinds of copy begun by either release and ended by the other | 8 of 8 whole, with the same ID |
| Files and pushed folders between the releases | All whole. A folder's pull fails, and says to run the same version at both ends |

## The tests that changed

None has a looser limit. `NotFound` became `Changed`, which Q96 asks for. The peers' scenes now fail if no warning comes, where they ignored that.
`test_a_pull_delivers_one_version` now also accepts `ObjectChanged`, as the new rule demands, and a new test forces that case. The resumed pull's peer must now be a witness, which is the limit on R173.

## Leads

- `Service::claim` reads the object's version before it takes the name's lock. After a restart, a whole commit in between would let a rerun inherit it.
- A `Changed` after the whole folder was removed names no file (R142), and says to try again once it is complete.
- `lanebreak clean` removes a failed push's note at once, so a rerun after it is a new push. Version 0.2 cannot remove such a note.
- A puller goes on serving a member whose permission the source has withdrawn, until its own pull ends. This was only read.
- Not tried: network file systems, loss of power, and a pass that is overheard.
