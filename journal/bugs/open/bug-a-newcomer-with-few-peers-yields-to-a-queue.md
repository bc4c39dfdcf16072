# A new caller with few peers yields to a queue that others keep

Found as: a trace on 51 VMs

Kind: Calls that fail though their load fits

Users see: A caller that has just started, makes few calls and has at most six peers refuses its own calls as *overloaded* if other callers keep a queue of over about 200 ms at one of those peers.

## Cause

That peer's other callers keep their usual rates through the delay (rule R6). The newcomer has no usual rate yet, so its window falls to a slot or two. A window of under 32 slots makes no trial of whether the delay is its own.

## What was tried

A caller with more peers [bears 300 ms more before it sheds](../../decisions/windows-that-stay-shut.md). For every caller, that rule left over 1,000 calls unknown where latecomers join a true overload.

Giving those 300 ms to any peer's window of under 32 slots passes the test. It has not been judged on overloads, and is not in use.

## Test

An expected failure in `crates/proto/src/tests/slow_peers.rs`.

    cargo test -p lanebreak-proto --lib its_only_peer
