# Scatter and gather

**The problem.** A KV cache is thousands of scattered pages, and a message had to be one buffer. From Python, 1,024 pages of 32 KiB moved at
a third of one buffer's rate with a call for each page (on six cores), and at about three quarters by copying at both ends.

**The design.** Each end already makes one copy: into the send buffer, where a chunk is sealed, and into the chunk's place, where it is opened.
So the pieces are gathered and scattered in those copies, and nothing on the wire changes. `Payload` replaced the request's preface, which was
the same idea for two pieces. Only a chunk that straddles two buffers at the receiver is opened aside and copied again, because the cipher wants
contiguous memory: one chunk in 23, with pages of 32 KiB.

- A handler's reply stays `Result<Bytes, _>`. A generic reply would break `Ok(text.into())`, which is in the README. A gathered response goes
  through `Responder::respond_gathered`.
- A handler's request is not scattered: its place must be chosen before the handler runs. Whoever has pages to fill pulls.
- Python lends a list's buffers one by one, and `Pages` lends one buffer for all. Whether to copy a short message is decided on its whole
  length, or pages of 4 KiB would all be copied. The janitor takes a response's exports together, rather than taking the GIL for each.
- The server's ledger counts a shard that goes to many callers once. It knew a shard by its address, and now by a hash of all its pieces'
  addresses: two lists may well begin with the same page.

**Fetching ahead.** The first version fetched the memory two chunks on, as before, which near a page's end is the wrong memory. The second
follows the pieces. `crates/python/bench/pages.py`, on loopback, the two builds in turn, as a share of one buffer's rate in the same run:

| | one buffer, Gbit/s | `Pages`, 32 KiB | a list, 32 KiB | `Pages`, 4 KiB | a list, 4 KiB |
|---|---|---|---|---|---|
| straight on | 14.1, 18.4, 14.7 | 86, 87, 89% | 87, 86, 86% | 62% | 51% |
| following the pieces | 16.4, 14.6, 15.9 | 87, 88, 92% | 85, 84, 92% | 73% | 59% |

I expected the second to close most of the gap at 32 KiB, and there it is within the noise. It is kept for small pages. Earlier, the first
gave 92, 89 and 88% with `Pages` and 87, 86 and 85% with a list; a build with assertions gave 92, 89 and 83%.

**The aim of 85% is met** with `Pages` in every run of a release build, and by a list in all but one. Building and lending a list of 1,024
slices at each end is timed too. The rest of the gap was not profiled.
