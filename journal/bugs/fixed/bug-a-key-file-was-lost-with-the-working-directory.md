# A key file above the working directory was lost when that was renamed

Found as: an independent review, ops-11

## How it showed

A server was given `../server.key`, and its working directory was then renamed, as an old release's is. A key that was removed from the file went on working.

## Cause

The path was kept as `CWD/../server.key`. The served folder had been mended for this, by a function of its own.

## Fix

That function is now the core's `lasting_path`. Key files, files of members and folders' copies use it too.

## Test

    cargo test -p lanebreak --test api a_file_above_the_working_directory

## Cost

None.
