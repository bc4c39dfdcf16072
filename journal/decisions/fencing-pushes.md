# Fencing pushes

## The problem

An audit stopped a `cp` of 400 MB halfway, pushed a small file to the same name, restarted the server or waited 33 s, and let the first go on.
It replaced the small file, and both reported success, in 7 trials of 7. A stalled writer could so replace a newer checkpoint.

The order of pushes lived only in the server's table of tickets. A ticket that the server had forgotten was "stale", and the pusher began again as a new push,
and so as the latest. The wrong principle: *beginning again* and *beginning* were one request.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A stale ticket fails the push | A push with no rival would no longer survive a restart |
| A fencing token stored with each object (Kleppmann) | Every `Store` needs somewhere lasting to put it, and the tokens need a lasting counter or a clock that never steps back. A file that `mv` put there has none |
| The draft is the token: a rival's commit consumes it | A `Shelf` loses its drafts with no rival, and a third push makes a new one |
| Compare-and-swap on the object's version, alone | Safe, but the wrong push often wins. An earlier push takes the draft back from a later one, and a checkpoint that begins during its predecessor's sync fails |
| Compare-and-swap for safety, and an order in memory to pick the winner | Taken |

The pusher carries both in a *claim*: (the server's run, a sequence number, the version it may replace). Taking one stores nothing and never waits, so a push that
queues for a draft keeps its place. That costs a round trip: a small push takes four, not three. The order needs no clock, since a claim from this run is later than any from another.
A first sketch ordered claims by the wall clock. With that, a clock that stepped back across a restart would have let the earlier push overwrite the later.

## The hard cases

- **No object.** A commit that finds none goes ahead, whatever it saw before. Otherwise a restarted `Shelf`, or removing the old checkpoint to make room, would fail a push that has no rival.
  The price: if a later push's object has been removed, and the server has forgotten it, the earlier push brings the name back. Preventing that needs tombstones in every store.
- **A commit whose answer died with the server.** The pusher finds a version that it never saw, which may be its own. It compares that object with its source, by hashes. If they
  are the same, replacing it loses nothing. It does not simply report success, because the server may have died between the rename and the sync of the folder.
- **ABA.** A file's version is its inode, length and modification time. Inodes are reused and the kernel's times move in ticks, so a commit sets the time itself, to the nanosecond.
  The change time is left out, or making a hard link to the old checkpoint would fail the push of the new. On a file system that keeps only whole seconds, two more pushes of the same length within the second could still look like none.
- **A late request.** Any ticket but the latest is now "stale", and only the fence says "superseded". So a late repeat of a push's own opening call costs it a comparison, where it could have failed it.

Five of the eight tests in `rivals.rs` failed before the fence; the other three hold it to resuming. `fence_tests.rs` plays 2,000 random histories of claims, commits, removals, restarts and forgetting.

## Folders

A commit synced the file and its folder, but not the folders that the push had made on the way. Syncing only those that this push made is not enough: another push may have made them
and never committed. So every commit syncs every folder on the path. The test watches the syncs; no power was cut.
