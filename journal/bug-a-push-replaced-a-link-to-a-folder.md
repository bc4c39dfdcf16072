# A push replaced a link to a folder with a file

Found as: an independent review

Status: mended

## How it showed

With `links/latest` a link to `../steps/100`, a push to `links/latest`, its slash forgotten, succeeded. Nothing could be found under `links/latest/` any more.
A link that did not go up was refused as a folder.

## Cause

The link was followed from a handle to its own folder, which it could not leave. The error passed for "not a folder".

## Fix

It is followed from the served folder.

## Test

`a_push_does_not_replace_a_link_to_a_folder_beside_its_own` in `crates/transfer/tests/transfers/folders.rs`: `cargo test -p lanebreak-transfer --test transfers beside_its_own`.

## Cost

None known.
