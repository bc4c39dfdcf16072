# The fixed bugs of files, run on folders

Entries that were found on folders, or mended for both kinds at once, are left out.

## On real processes

Each ran with `cp -r` or Python, against `lanebreak serve`: once, and again after a fix.

| Bug | Case | Result |
|---|---|---|
| [a shared folder was found by remembered names](../bugs/fixed/bug-a-shared-folder-was-found-by-remembered-names.md) | Through `bindfs`, after another server has added a file, replaced one, or renamed the folder | **Showed.** [Mended](../bugs/fixed/bug-a-shared-folder-was-copied-by-remembered-names.md) |
| [one lost ping ended a transfer](../bugs/fixed/bug-one-lost-ping-ended-a-transfer.md) | 120 pushes from four endpoints, through 8 Mbit/s | **Showed,** as `Stalled`. [Mended](../bugs/fixed/bug-folders-judged-stalls-and-drains-by-rules-of-their-own.md) |
| [two drains were taken for one](../bugs/fixed/bug-two-drains-were-taken-for-one.md), [a quick restart was taken for silence](../bugs/fixed/bug-a-quick-restart-was-taken-for-silence.md) | 25 drains, 0.1 s apart | **Showed** for the pull. Mended there too |
| [sixteenth restart failed a push](../bugs/fixed/bug-sixteenth-restart-failed-a-push.md) | 25 kills, 0.5 s apart | Both exact |
| [a drain stopped a slow commit](../bugs/fixed/bug-a-drain-stopped-a-slow-commit.md) | A drain amid syncs of a second | Exact |
| [a paused transfer took its peer for silent](../bugs/fixed/bug-a-paused-transfer-took-its-peer-for-silent.md) | All three processes stopped for 2 s, three times | Both exact |
| [transfer never ended](../bugs/fixed/bug-transfer-never-ended.md) | Reads and writes hang; packets of over 500 bytes are dropped | `Stalled` after 33 and 34 s |
| [a push took its own pieces for a crowd](../bugs/fixed/bug-a-push-took-its-own-pieces-for-a-crowd.md) | Each write takes 2.1 s | `Stalled` after 54 s |
| [a cancelled transfer replaced its file afterwards](../bugs/fixed/bug-a-cancelled-transfer-replaced-its-file-afterwards.md) | SIGTERM in a slow sync, both ways | No folder |
| [a draining server committed a cancelled push](../bugs/fixed/bug-a-draining-server-committed-a-cancelled-push.md) | Both ends get SIGTERM in a slow sync | No folder |
| [a dropped push that had failed still committed](../bugs/fixed/bug-a-dropped-push-that-had-failed-still-committed.md), [a push whose cancellation was lost said nothing when dropped](../bugs/fixed/bug-a-push-whose-cancellation-was-lost-said-nothing-when-dropped.md), [an unheard cancellation let a push land](../bugs/fixed/bug-an-unheard-cancellation-let-a-push-land.md) | The pusher is cut off in a slow sync, and exits unheard | No folder |
| [a failed push had replaced its file](../bugs/fixed/bug-a-failed-push-had-replaced-its-file.md), [no push went below an unlistable folder](../bugs/fixed/bug-no-push-went-below-an-unlistable-folder.md) | The last sync fails; a push into a folder of mode 0733, and below it | `Unsynced`; refused with no folder; confirmed |
| [a file of proc was copied as empty](../bugs/fixed/bug-a-file-of-proc-was-copied-as-empty.md) | A push of a folder of `/proc` | Refused |
| [a pull replaced a device](../bugs/fixed/bug-a-pull-replaced-a-device.md), [a pull to a folders path replaced a file](../bugs/fixed/bug-a-pull-to-a-folders-path-replaced-a-file.md), [a push replaced a link to a folder](../bugs/fixed/bug-a-push-replaced-a-link-to-a-folder.md) | Each has the copy's name | Refused, and untouched |
| [a push replaced what its servers host had just written](../bugs/fixed/bug-a-push-replaced-what-its-servers-host-had-just-written.md), [a pull emptied a newer copy](../bugs/fixed/bug-a-pull-emptied-a-newer-copy.md), [a push overwrote an unpacked file](../bugs/fixed/bug-a-push-overwrote-an-unpacked-file.md) | A folder is made under that name meanwhile | Refused, and untouched |
| [a push landed in a renamed folder](../bugs/fixed/bug-a-push-landed-in-a-renamed-folder.md) | The parent is renamed, and made anew | The copy is in the new one |
| [a push replaced a later one on a shared folder](../bugs/fixed/bug-a-push-replaced-a-later-one-on-a-shared-folder.md), [an earlier push inherited a later ones object](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md), [hosts that share no locks share a draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md) | A stalled push through `bindfs` is overtaken; twins through both servers | The later stays; exact |
| [a write through a memory map went unnoticed](../bugs/fixed/bug-a-write-through-a-memory-map-went-unnoticed.md) | A file is rewritten through a map meanwhile | The push fails, and the pull has the new version |
| [whole second file times hid a new version](../bugs/fixed/bug-whole-second-file-times-hid-a-new-version.md) | Three versions in quick succession, on ext4 with small inodes | The last version, or `Changed` |
| [a transfer never moved on from a dead address](../bugs/fixed/bug-a-transfer-never-moved-on-from-a-dead-address.md) | `cp -r` by a name with a dead address | Both exact |
| [want of descriptors failed transfers](../bugs/fixed/bug-want-of-descriptors-failed-transfers.md), [pulls to relative paths used up the descriptors](../bugs/fixed/bug-pulls-to-relative-paths-used-up-the-descriptors.md), [commits held all the spare descriptors](../bugs/fixed/bug-commits-held-all-the-spare-descriptors.md) | 200 pulls to relative paths, with a limit of 170 | All succeed |

## By a test of folders

All pass.

| Bug | Test |
|---|---|
| [a broken path is taken for a crowd](../bugs/fixed/bug-a-broken-path-is-taken-for-a-crowd.md), [a flood of calls stalls a transfer](../bugs/fixed/bug-a-flood-of-calls-stalls-a-transfer.md), [a transfer does not name a blocked port](../bugs/fixed/bug-a-transfer-does-not-name-a-blocked-port.md), [refusals were taken for a broken path](../bugs/fixed/bug-refusals-were-taken-for-a-broken-path.md) | `a_folders_copy_waits_out_load_and_ends_when_nothing_gets_through` |
| [a copy was confirmed after its write back failed](../bugs/fixed/bug-a-copy-was-confirmed-after-its-write-back-failed.md) | `a_draft_whose_failed_write_back_is_not_reported_to_it_ends_up_on_disk` |
| [a folder renamed in the instant of a commit gets the file](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md) | `a_copy_that_loses_a_file_or_its_parent_after_its_last_look_is_not_confirmed` |
| [a forked child kept a draft locked](../bugs/fixed/bug-a-forked-child-kept-a-draft-locked.md) | `a_forked_child_does_not_keep_a_draft_in_use` |
| [a planted draft was written in place](../bugs/fixed/bug-a-planted-draft-was-written-in-place.md), [a linked draft was sent again](../bugs/fixed/bug-a-linked-draft-was-sent-again.md) | `no_block_is_written_through_a_link_to_another_file`, `a_backup_by_hard_links_does_not_double_the_room_that_a_draft_needs` |
| [a server followed its renamed folder](../bugs/fixed/bug-a-server-followed-its-renamed-folder.md) | `a_served_folder_that_is_renamed_gives_no_further_pieces` |
| [a transfer crawled after failures](../bugs/fixed/bug-a-transfer-crawled-after-failures.md) | `calls_that_are_lost_together_shrink_it_once_and_a_long_path_wins_all_back` |
| [idle server kept a dead draft](../bugs/fixed/bug-idle-server-kept-a-dead-draft.md) | `an_idle_server_lets_go_of_a_dead_push_after_half_a_minute` |
| [slow disk hid a silent peer](../bugs/fixed/bug-slow-disk-hid-a-silent-peer.md) | `a_pull_whose_own_disk_hangs_notices_silence_and_can_be_resumed` |

## Not run

| Bug | Why |
|---|---|
| [a replacement was more readable](../bugs/fixed/bug-a-replacement-was-more-readable.md), [a replaced link gave the wrong rights](../bugs/fixed/bug-a-replaced-link-gave-the-wrong-rights.md), [a replacements rights were lost](../bugs/fixed/bug-a-replacements-rights-were-lost.md), [a link was misjudged for want of a descriptor](../bugs/fixed/bug-a-link-was-misjudged-for-want-of-a-descriptor.md), [a late put back replaced a confirmed file](../bugs/fixed/bug-a-late-put-back-replaced-a-confirmed-file.md), [a deleted object came back after a killed commit](../bugs/fixed/bug-a-deleted-object-came-back-after-a-killed-commit.md), [a failed commit on smb empties the name](../bugs/fixed/bug-a-failed-commit-on-smb-empties-the-name.md), [a push failed as not found](../bugs/fixed/bug-a-push-failed-as-not-found.md) | A folder replaces nothing |
| [a busy store failed a push at its commit](../bugs/fixed/bug-a-busy-store-failed-a-push-at-its-commit.md) | A folder's commit does not ask the store |
| [forked servers drew the same tickets](../bugs/fixed/bug-forked-servers-drew-the-same-tickets.md), [servers forked from one builder passed for one run](../bugs/fixed/bug-servers-forked-from-one-builder-passed-for-one-run.md) | A folder has no claim, and each block has a hash |
| [a push that committed was called not executed](../bugs/fixed/bug-a-push-that-committed-was-called-not-executed.md), [a server that cannot look misses a mount](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md), [an oserror swallowed a cancellation](../bugs/fixed/bug-an-oserror-swallowed-a-cancellation.md), [bytes changed back through a map go unnoticed](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md), [a forked child kept a killed senders lease](../bugs/fixed/bug-a-forked-child-kept-a-killed-senders-lease.md) | By reading, the fix is in code that both kinds share |
