# An expected failure on a slow link showed only on most runs

Found as: a failure of CI

## How it showed

`a_transfer_tells_a_crowd_from_a_broken_path` failed, since [a crowd's waste of a slow link](../open/bug-a-crowd-of-transfers-wastes-a-slow-link.md) "no longer shows".

## Cause

The mark demanded that less than 17.5 of 35 MB move. That lies within the figure's own range: 12 to 14 MB on a busy machine, and 8 to 21 MB as the express window has changed. The run in CI had cores of its own.

## Fix

The test is stricter at both ends. It asks for four fifths of the link, which is 28 MB. Outside the mark it asks for 5 MB, which a crowd that does not back off misses.

## Test

    cargo test -p lanebreak-transfer --test transfers tells_a_crowd
