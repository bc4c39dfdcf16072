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
