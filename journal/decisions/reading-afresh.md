# One way past the caches of NFS

## The problem

An independent review of 0e476101 found four ways in which a followed file was read from a cache (ops-2, ops-3, ops-4 and ops-6). Three left a revoked key working. Transfers had met two of the causes before,
but had their own code to refresh a path.

## Names

`base/name_cache.rs` now has the walk along a path and its links, and the request that makes a client forget a folder's names. Its users differ only in what they do at each name.

| Option | Result |
|---|---|
| Followed files use all that transfers do at each name | Rejected unbuilt. That needs descriptors, and keys must be followed in a process that has none left. It asks folders above a mount point, whose server may be down. It makes three requests for each name where one does, four times a second |
| One walk, and followed files ask only for each folder's attributes | Chosen |

So a FUSE mount's cache of names still delays a followed file by its `entry_timeout`, which is a second by default.

## Bytes and delegations

Each row ran on Linux 6.1 and NFS 4.2, with the export mounted twice on one machine. The key is read through one mount, and changed through the other.

| The reader | Written in place | Replaced by a rename | The same, after `cat` through the reader's mount |
|---|---|---|---|
| 0e476101 | Stale | Not run | Not run |
| Sets `O_DIRECT` after it has opened the file | Seen | Stale | Not run |
| Opens with `O_DIRECT`, and so asks for no delegation | Seen | Seen | Stale, until an `ls` of the folder |
| Also begins a listing of the folder (chosen) | Seen | Seen | Seen |

The wrong guess was that a delegation guards only a file's bytes. The client also trusts the name, whatever it learns of the folder's times. A listing brings each name's file handle, and so replaces it.

Only the listing's first batch is read, since it runs four times a second. By the kernel's code the last column therefore stays stale in a folder that cannot be listed, or that has many hundreds of names.
So does a CRL of over 1 MiB that another program has read, since that is read again only when its attributes change. Neither was run, and both are [open](../bugs/open/bug-an-export-that-is-mounted-twice-keeps-old-attributes.md).

Reading only the end of a long file past the cache would save traffic for large CRLs. It was rejected, since it misses a key that is overwritten in the middle of a file.
