# A status of over 1 MiB from a tonic server was `INTERNAL`

Found as: the first run of [the table of gRPC's cases](../../../lab/languages/test_grpc_cases.py)

## How it showed

The guide says that such a call ends `UNKNOWN`, as it does through the proxies and `lbgrpc`. From tonic it ended `INTERNAL`, with a text about the length of its response.

## Cause

tonic sends a unary call's error as its head, whose limit the stream enforces.

## Fix

That failure gets the status of any other metadata that is too long.

## Test

    scripts/test-python lab/languages -k a_long_trailer

## Cost

None.
