# Tests that changed with the commit protocol and the leases

All are in `crates/transfer`, unless a path says otherwise. Names are shortened with "…".

## Deleted

| Test | Why | Successor |
|---|---|---|
| `whoever_takes_another_hosts_gate…`, `whoever_removes_a_gate…`, `…held_as_it_removes_its_gate…` (an expected failure) | There is no gate | The promise was that a held commit replaces no later one: `a_commit_to_a_shared_folder_that_is_held_at_its_rename…` (unchanged), `turns.rs`, the model, and the pauses of `scripts/test-file-systems` |
| `…copied_back_keeps_its_file_in_a_process_that_may_not_use_landlock` (an expected failure) | There is no Landlock | `a_folder_that_is_renamed_and_copied_back…`, which is no longer skipped without it |
| Both of `file_systems_tests.rs`, and `a_file_system_that_is_known_to_be_local…` | There is no list of local types | Real 9P in `scripts/test-file-systems`, and `a_draft_on_a_disk_or_in_shared_memory_is_resumed_in_place`. **Weaker for ramfs**, where a resume now copies |
| All eight of `root_tests.rs` | Seven demanded that a blind server go on, by clues. It now refuses | Three new tests there. Every change of the path that they made, but for mounts beside it, is in `a_server_refuses_while…`, and so is the loop |
| Both of `unseen_writes_tests.rs` | The brief lease has gone | `a_file_that_is_open_to_write_is_refused…`, `a_writer_that_meets_a_lease…` and `a_child_of_fork_takes_leases…`. The last does not fork while the list of leases is locked; that list is a `PerProcess`, as before |

## Changed

| Test | Change |
|---|---|
| `a_folder_that_is_renamed_after_a_commits_last_look…`, `…renamed_and_copied_back…`, `…another_host…renames_in_the_instant…`, `a_server_that_may_not_look_at_its_path_spares…` | The old file must be in the archive under the name that the error gives, and no longer under its own. Two lose their expected failure. The last one's server goes blind at its rename, since one that is blind before refuses |
| `a_file_that_its_host_edits_and_archives…` | The host's edit must stay, as before. The commit now reports an error |
| `a_commit_that_is_held_while_another_host_commits…` | The rival gets in by removing the turn. It loses its expected failure |
| `hosts_…_that_have_one_boot_id…` | The open draft is renamed, and not linked, to the clone's name. A link would make it unusable, and the test would pass for that reason |
| `hosts_…_cloned_with_a_draft_open…`, `a_file_that_its_server_changes_and_changes_back…` | Expected failures that became [preconditions](../decisions/what-no-transfer-can-see.md). They assert the mix |
| `…resumed_without_room_for_a_second` | It passes, and checks the bytes too. The bug's expected failure is now `…without_being_copied` |
| `maps.rs` | A refusal counts as no mix. The mapped writer has closed its descriptor, so that an overlay's lease misses it. "At rest" means closed. Three sandboxes also lose leases, so that they still reach the second reading, and "only FIEMAP" is "only leases". The tests of tmpfs and of a hidden writer lose their marks |
| `a_file_that_is_written_to_while…`, `a_file_that_was_empty…`, `writes_through_a_memory_map…` | The writer opens the file after the transfer has begun, since an open file is refused. The last now uses tmpfs for certain |
| Those that look for a draft, also in `lab/cli/tests/operating/copying.rs`, `test_transfer_commits.py` and the audit's `tampering.py` | It is two folders down |
| Two in `copying.rs` that time a silent server, and the audit's `cp` | They pass `--wait 0`. Two new tests have the default. The audit does not try it |

## Each fix fails without it

Each rule was switched off alone, in a build for the purpose.

| Without | What fails |
|---|---|
| Closing the old file before the rename | "A replaced name never vanishes", on NFS 3 and 4.2 |
| The spare | "A pause at any step", on NFS 3 and 4.2: **the rival's confirmed file is gone**. Also three in `turns.rs` |
| The old file aside, or the look at the path | Three on renamed folders |
| Refusing when blind | Two |
| The copy where links are forbidden; freeing a dead turn; leaving another host's; putting back; the rename that did nothing; distrust in a sticky folder | One each, in `turns.rs` |
| Copying a draft that is not local | `…one_boot_id…` |
| Rights; the ACL; narrowing the group | Five, one and one, in `rights.rs` |
| The lease; checking it after a piece; keeping it for a pull; directing its signal; leaving a parent's alone | Four, and then one each |

The tests of `cp --wait`, of a failed rename, of a link in place of the hidden folder and of pulls at once were not run without their fixes.
