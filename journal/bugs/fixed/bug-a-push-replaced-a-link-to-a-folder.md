# A push replaced a link to a folder with a file

Found as: an independent review

## How it showed

With `links/latest` a link to `../steps/100`, a push to `links/latest`, its slash forgotten, succeeded. Nothing could be found under `links/latest/` any more.
A link that did not go up was refused as a folder.

## Cause

The link was followed from a handle to its own folder, which it could not leave. The error passed for "not a folder".

## Fix

It is followed from the served folder, within which it may go up, or begin with that folder's own path.

## Test

`a_push_does_not_replace_a_link_to_a_folder_beside_its_own` in `crates/transfer/tests/transfers/folders.rs`: `cargo test -p lanebreak-transfer --test transfers beside_its_own`.

## Cost

None known.

## Review

An independent review saw the test fail without the fix, and pushed to ten kinds of link. Chains of links were refused, but **an absolute link to a folder, or one by way of a folder further out, was still replaced**.
`a_push_does_not_replace_an_absolute_link_to_a_folder` failed before.

That was first mended by following a link wherever it led. A second review found that a peer then learned whether a path outside was a folder, though no name may reach there:
`a_push_learns_nothing_of_what_a_link_leads_to_outside_the_served_folder` failed. Now only a link that begins with the served folder's real path is also followed, and only within it.
A link that leads out is replaced like a file, whatever it leads to. So is one that comes back by another spelling, or by way of a second absolute link.

A third review checked the test of absolute links, which had been changed to spell its target by the real path, and so was less strict. With a folder served as `/data`, where that is itself a link, **a link to `/data/steps/100` was replaced again**.
The path that the folder was opened by now counts too, by its spelling alone, so nothing outside is looked at. The test has both spellings, and the second failed before. Any third spelling is still replaced.
