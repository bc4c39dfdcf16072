# How a transfer knows its volume

## The problem

A server that is back before its volume serves the bare mount point. Transfers that waited for it [were confirmed there](../bugs/fixed/bug-a-transfer-went-on-without-its-volume-in-a-container.md). The numbers of mounts and devices change at a reboot.

## The options

| Option | Verdict |
|---|---|
| Count the mounts on the way | Built first. It missed every container, and [refused the same folder behind fewer mounts](../bugs/fixed/bug-a-push-takes-fewer-mounts-for-a-missing-volume.md) |
| Write a marker file | Not built. A folder may be read-only, and a backup copies the marker |
| The file system's UUID alone | Not built. Older kernels give it only for some, and a folder that is bound from the same disk has the same |
| **Chosen:** the count, and the inode and time of birth of the folder and of its mount's top | It writes nothing. The same identity tells a pruned folder from a bare one, and a server of the same folder from a stranger |

The price is that [a new disk fails a running transfer](../bugs/open/bug-a-transfer-takes-a-new-disk-for-a-missing-volume.md). That costs a second run, where the other mistake loses a confirmed file.
