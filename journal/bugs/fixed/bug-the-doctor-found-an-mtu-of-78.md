# The doctor found an MTU of 78

Found as: a failure of the doctor's tests, once [loopback had jumbo frames](bug-loopback-gets-no-jumbo-frames.md)

## How it showed

On a busy host with an MTU of 9,000, 11 runs of 300 said "Packets of 78 bytes pass both ways", and then exited with "an MTU of 78 is not supported".

## Cause

78 bytes is a grant. The chunks had moved to another path, and the watch preferred the first path if anything at all had come by it.

The first guess was that the message's one batch had found the watch locked. Waiting for that lock changed nothing.

## Fix

The watch reports the other paths if only they brought chunks.

## Test

    cargo test -p lanebreak --test api chunks_by_another_path

## Cost

None.
