# No endpoint could bind in gVisor

Found as: an independent review, from public reports about other RPC libraries

## How it showed

In gVisor 2022-12-19 every bind failed with "Address already in use", even on port 0. With that out of the way, a server on `0.0.0.0:0` answered IPv4 calls with `UnknownAddress`,
a folder's copy failed with "Invalid argument", and the warning about watermarks advised a permission that the process had.

## Cause

A facility was taken to work because its call had succeeded.

| Facility | In that gVisor | Fix |
|---|---|---|
| Sorting a port's packets among sockets | Both options are accepted. The program is ignored, and so is `SO_REUSEPORT` after a bind | `can_sort` binds two sockets, sends a packet to each, and looks where they land |
| A packet's destination | `IPV6_RECVPKTINFO` says nothing of an IPv4 packet | Every wildcard socket also asks for `IP_PKTINFO`, which works there |
| Locks on open files | `EINVAL` | The warning names the lock. There are no watermarks, so a crash costs more *unknown* outcomes |
| `readlinkat` of a descriptor that is no link | `EINVAL`, where Linux says `ENOENT`. Without `openat2`, cap-std asks that of each `O_PATH` open | Such a file is opened for reading instead |

The review suspected `folders/hub.rs` for the last. That was wrong: it ignores such errors.

`flock` works in gVisor, and would give it watermarks. It was not taken: it does not conflict with the locks of bcfcbf23, so each release would remove the other's idle files.

## Test

    cargo test -p lanebreak --test sandbox
    cargo test -p lanebreak-transfer --test folders sandbox

These imitate gVisor by seccomp. Calls of 100 B to 200 KB, and pushes and pulls of files and folders, also passed in Debian's `runsc`. No newer gVisor was tried.
It grants no leases, so a new file waits five seconds to settle, and a file in `/dev/shm` is refused.

## Cost

A bind opens eight more sockets for a moment, and sends as many bytes on loopback.
