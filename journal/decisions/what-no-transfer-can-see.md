# Two faults that no transfer can prevent

The second is a precondition in [the guide](../../docs/transfers.md#preconditions), with a test that shows the fault. The argument for the first proved wrong.

## A machine that is cloned while it has a draft open

**Refuted.** Step 4 assumes that the original writes other bytes to the same place. [A draft that is written once](../bugs/fixed/bug-a-cloned-host-writes-to-a-committed-file.md) never does.

**Claim.** No receiver that writes a file on a network file system and then publishes it can keep a clone of its machine from changing that file.

1. To fill the file, the receiver must at some moment have issued a write that its server has not yet got. Clone the machine at that moment, and pause the clone.
2. Let the original go on. It gets the same answers as if there were no clone, since the clone has sent nothing. So it verifies, publishes and confirms, or else it never would.
3. Wake the clone. Its kernel sends the write, with the same file handle and credentials. No code of the receiver runs before that, so no check can come first.
4. The server takes it. A handle outlasts a rename, and NFS lets a file's owner write whatever its mode is. If the original has since written other bytes there, the published file is wrong.

The usual cure is for the server to revoke the handle, which the receiver can do only by publishing another file. But filling that file is step 1 again.
The argument needs a client that sends a file's bytes by writes to a handle. It does not cover a server that seals a file, or one that copies it by itself (`COPY` of NFS 4.2), which not all have.

A machine that is cloned with no draft open is safe, though both clones have one boot ID: `hosts_of_a_shared_folder_that_have_one_boot_id_commit_no_mix`.
A draft stays open for up to 30 s after its push has stopped.

## A map that the sender's kernel does not report

**Claim.** Take a file system on which a write through a map moves no time, fails no lease, and is not made to do either by a sync. No sender there both sends files at rest and never sends a mix.

1. In run A the file holds the bytes `XY` all along, and nobody has it open.
2. In run B a program has it mapped, and goes back and forth between `XX` and `YY`. It shows `XX` whenever the first half is read, and `YY` whenever the second is. One read is shorter than the file.
3. Every request of the sender has the same answer in both runs: the bytes by construction, and the times, lease and sync by the premise.
4. So the sender does the same in both. If it sends A, it sends `XY` in B, which the file never held. If it refuses B, it refuses every long file on that file system.

| Where the premise holds | Why |
|---|---|
| The map is on the server of NFS 3 or 9P, or on another client | NFS 3 has no lease, and 9P grants one without asking. A reader's sync does not reach the writer's pages |
| The same on NFS 4 | A delegation does show a map on the server. But a server need never give one, and its refusal looks like a writer |
| A sandbox that pretends to lease or to sync, and forbids direct reads | It gives the answers of run A |

Where the premise is false the sender refuses B: a local writer fails the lease, and another user's file on a disk is written back, so its next write moves the times.
Where it holds but refusing costs little, as for another user's file in shared memory, the sender refuses both runs.
It also refuses an unsealed memfd, and a file on an overlay over tmpfs. The argument does not cover those, since a map on the sender's own host shows in `/proc`.

**Test.** `a_file_that_its_server_changes_and_changes_back_through_a_map_is_not_delivered_as_a_mix`, in `crates/transfer/tests/transfers/maps.rs`.
