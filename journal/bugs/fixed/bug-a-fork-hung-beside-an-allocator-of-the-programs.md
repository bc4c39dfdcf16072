# A `fork` could hang in a program with an allocator of its own

Found as: an independent review, engines-10, and a lead of relays

## How it showed

An allocator that locks itself during `fork`, as jemalloc does, had registered its handlers after the library's. One thread forked while another opened an endpoint, and both hung. With a static jemalloc, 2 of 314 processes did. The test has a stand-in, with which it always shows.

## Cause

The opening thread held the list of descriptors and waited for memory to lengthen it. The forking thread held the allocator and waited for the list. The library's handlers had become the oldest by the fix for apps-2.

## Fix

The list's memory is taken and freed outside its lock.

## Test

    cargo test -p lanebreak-udp --test forks

## Cost

None.
