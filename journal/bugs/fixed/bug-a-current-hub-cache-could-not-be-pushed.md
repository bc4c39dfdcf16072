# A snapshot in a current Hugging Face cache could not be copied as the guide said

Found as: an independent review, field-3

## How it showed

A push failed with `this link cannot be followed`. So did a pull from a server of the model's folder.

## Cause

A model's `blobs` now holds links into a `blobs` that the whole cache shares. Links were bounded by the model's folder.

## Fix

`folders/hub.rs` also admits that folder for a push, if the model's folder has a hub's name. The rest of the cache stays out of bounds. The first attempt asked for the marker file that the review names, but its script's cache has none.

No link may lead out of a served folder, and that stays so. The guide now says to serve the whole cache for a pull, and a copy of the review's script does that.

## Test

`a_push_follows_links_into_a_hubs_shared_blobs_and_nowhere_else_in_its_cache` in `crates/transfer/tests/folders/paths.rs` failed without the fix.

## Cost

A push from a hub's cache resolves each path before it opens it.
