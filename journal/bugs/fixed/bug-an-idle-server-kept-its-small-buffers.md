# An idle server kept 300 MiB of buffers

Found as: an independent review, mixed-6

## How it showed

A server took steps of 3,000 requests of 100 KB. After 25 idle seconds it still had 288 to 372 MiB, from 11.

## Cause

Blocks of under 1 MiB came from `malloc`. The pool freed them, and glibc kept the pages.

## Fix

Every block of the pool is a mapping.

## What else was considered

`malloc_trim` would walk the program's whole heap with its locks held, and only glibc has it.

## Test

    cargo test -p lanebreak --lib small_blocks_go_back

## Cost

One system call for each block that the pool does not have already.

## Review

An independent review kept 300,000 responses of 9 KB, and dropped half at random (again-1). That used up `vm.max_map_count`, and the program could start no thread.
Once a process has 16,384 mapped blocks, small ones come from `malloc` again, which may keep their pages. The test is `many_small_blocks_with_holes_between_them_leave_the_process_most_of_its_mappings`.
