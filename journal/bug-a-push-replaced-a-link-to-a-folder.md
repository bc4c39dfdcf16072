# A push replaced a link to a folder with a file

Found as: an independent review

Status: mended

## How it showed

With `links/latest` a link to `../steps/100`, a push to `links/latest`, its slash forgotten, succeeded. Nothing could be found under `links/latest/` any more.
A link that did not go up was refused as a folder.

## Cause

The link was followed from a handle to its own folder, which it could not leave. The error passed for "not a folder".

## Fix

It is followed wherever it leads.

## Test

`a_push_does_not_replace_a_link_to_a_folder_beside_its_own` in `crates/transfer/tests/transfers/folders.rs`: `cargo test -p lanebreak-transfer --test transfers beside_its_own`.

## Cost

None known.

## Review

An independent review saw the test fail without the fix, and pushed to ten kinds of link. Chains of links were refused, but **an absolute link to a folder, or one by way of a folder further out, was still replaced**.
A link is now followed as the host's own programs would follow it, only to see whether it leads to a folder. So a peer can learn that much of a link that leads outside.
`a_push_does_not_replace_an_absolute_link_to_a_folder` failed before.
