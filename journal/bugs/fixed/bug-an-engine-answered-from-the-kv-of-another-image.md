# An engine answered from the KV of somebody else's image

Found as: an independent review of 0e476101, clients-6 and clients-7

## How it showed

Two engines had `--no-enable-prefix-caching --mm-processor-cache-gb 0` and shared a cache under LMCache. Asked about three images, the second gave the first's answers about three others.
With `LanebreakConnector`, a decoder took an offer that was made for another image, and refused one for its own.

## Cause

With both of its own caches off, vLLM does not hash media. It names them `renderer0-mm-1-image-0`, by a count in each process. Both connectors took that name for the contents.

## Fix

`vllm/_media.py` says when vLLM only numbers media. An offer then covers a digest of the tensors that the model gets. LMCache puts vLLM's names into its own keys, so there such a request shares nothing.
To match the names' form would not do: with a processor's options vLLM hashes the name, which then looks like any other.

A `uuid` that a client gives is still trusted while vLLM's caches are on, as vLLM trusts it, and [for an image that is left out](bug-a-decoder-without-caches-died-of-an-image-that-was-left-out.md). A front end that runs apart from its engine with other settings is not seen.

## Test

    scripts/test-python -k "only_numbers or hashes_those"

## Cost

With those settings, the scheduler hashes a transferred request's media once at each end, and LMCache stores KV that nobody loads.
