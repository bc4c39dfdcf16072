# A source read every small file whole at each look at its folder

Found as: an independent review of the fix for suspects-11

## How it showed

For one pull of 1,500 files of 250 KiB, the source read the folder 11 times over, and for a second pull 5 times. 0e476101 read it twice, and then once.
From the page cache that took about as long. A folder that is larger than memory would come from its disk each time.

## Cause

To leave out copies of the key file, each listing and each opening read the whole of every file of up to 256 KiB.

## Fix

`holds_keys` reads 2 KiB, and goes on only if those may begin a key file (`base/key_paths.rs`).

## Test

`only_the_start_of_a_file_that_is_no_key_file_is_searched_for_keys`, in `crates/transfer/tests/transfers/key_file.rs`.

## Cost

Each listing still opens every small file, and reads its start.
