# A second mount of NFS 4 kept a draft's length after its commit

Found as: a failure of `scripts/test-file-systems`, once in four runs

## How it showed

In the scene of rivals that are killed, on NFS 4.2, a committed file read as "a mix". The scene did not say what it had read.

It now prints the bytes, and reads the same descriptor again with `O_DIRECT`. Alone it passed 160 times in 160. With its third rival moved from the server's disk to NFS, it failed 8 times in 17:

    /v4-other/... has a mix: 0 bytes. Past the cache it is Ok("8192 bytes, 512 of [01, 00, ...]")

Seven runs read 0 bytes and one 4,096. The server had the whole file each time, so **no commit was torn**.
The bytes of the first failure were never seen, so that it had this cause is an inference.

It was still a wrong answer. A pull from a server on that mount succeeded, and delivered an empty file, in 2 tries of 2.

## Cause

The scene's two "hosts" were two mounts with `nosharecache`, of two addresses of one server. NFS 4.1 finds that those are one server, and makes them one client: `/proc/fs/nfsd/clients` had one entry.
A real machine is in the same state if it mounts one export twice with separate caches.

1. A push on one mount opens the other mount's draft, to see whether it is locked.
2. The server gives that reader a delegation, since the only writer is the same client. The reader's lock is then granted without asking the server.
3. The writer fills the draft and commits it. The server recalls no delegation for its holder's own requests.
4. The first mount goes on trusting the length that it saw. Not even `statx` with `AT_STATX_FORCE_SYNC` changed that.

A shell shows it with no Lanebreak, in 3 tries of 3: open a file to write on one mount, `cat` it on the other, write, close, and `cat` it again.

## Fix

- On NFS another attempt's draft is opened with `O_DIRECT`, for which Linux asks for no delegation. So transfers no longer put a mount in that state.
- Other programs still can. So on NFS a source's end is checked by a direct read, and a file whose length is stale is refused. That costs one request to the server each time that a source is opened, which a pull does for each piece.

| Option | Why not |
|---|---|
| Only make the scene's mounts two clients | That hides the empty pull. The scenes now run both ways |
| Have the scene read past the cache | The same |
| Open the other draft to write, which gets no read delegation | It needs the right to write to another user's draft |
| Send the file with the length that direct reads find | Every check of a source rests on its metadata, which stays stale |

With the fix, the scene that had failed 8 times in 17 passed 40 times in 40.

**Left.** A mount that holds such a delegation refuses the file until it gives the delegation back.

## Test

The scenes "a rival's look at a draft leaves its host no stale copy" and "a file that has grown since it was read is not sent in part" of `scripts/test-file-systems`, on `NFS-4.2-twice`.
