# `doctor` called the guide's own cache broken

Found as: an independent review, operator-13

## How it showed

Under the policy of `docs/roles.md`, calls worked. `doctor` said "key BROKEN", checked nothing else, and exited 1.

## Cause

It took the lack of the right `lanebreak.doctor` for a fault of the path.

## Fix

It says that this is unclear, and makes the checks that need only pings: both ports, and the paths at the full packet size.

## Test

    cargo test -p lanebreak-lab --test operating a_missing_right

That test demanded the exit code 1, against P128. It now demands 0, and the two checks.

## Cost

None.
