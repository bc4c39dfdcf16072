# News of other addresses took a server's tenure away

Found as: an independent review, threads-2. [The fix of second-4](bug-a-floating-address-led-to-a-stranger.md) had made it

## How it showed

A host renewed another address 400 times between two hellos, or had the server's address on two interfaces for a moment. With DNS down, first calls to that server then ended `Unresolved` (P164).

## Cause

The kernel's news overflowed its socket, after which every address counted as new. And one interface's loss of an address counted as the host's.

## Fix

Any news only has the addresses listed again. One keeps its tenure if the kernel's stamp of its creation is the same.

## Test

`a_server_in_use_outlives_the_resolver_though_its_address_came_late` in `crates/lanebreak/tests/services/floating_addresses.rs`.

## Cost

The first hello after a change of the host's addresses waits for that list, on the lane's thread.
