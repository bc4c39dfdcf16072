# A decoder without caches died of a request that had left its image out

Found as: an independent review of the fix for clients-7

## How it showed

Two engines had `--no-enable-prefix-caching --mm-processor-cache-gb 0`. The proxy gave an image a `uuid`, and sent the decoder only that and the image's grid, as vLLM allows. The decoder refused the offer, [tried to compute the prompt, and exited](../open/bug-recomputing-a-request-with-no-image-kills-its-decoder.md).
That took no fault, and worked in 0e476101.

## Cause

[The fix for numbered images](bug-an-engine-answered-from-the-kv-of-another-image.md) knew media by their tensors alone. The prefill engine had the pixels, and the decoder had none. For the same reason no offer with media passed between an engine with caches and one without.

## Fix

A prefill engine without caches lists, after the prompt's digest, the digests of each item's name and of each of its fields. The list is signed with the rest. A decoder takes an item whose fields are all equal.
It also takes one with an equal name, if its own names are never numbers, or if it has only some of the fields and those are equal. An offer without media, or from an engine with caches, is as it was in 0e476101.

To tell a `uuid` from a number by its form would not do. With a processor's options vLLM hashes the number, and a proxy's `uuid` is often a hash too.

## Test

    scripts/test-python -k uuid_and_grid

## Cost

About 100 characters in such an offer for each image. A decoder with caches hashes the media of such an offer too.
