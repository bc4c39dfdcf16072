# `proxy out` dropped long trailers, and the call ended OK

Found as: a test for a lead of the review of the layers, which was expected to fail and passed

## How it showed

A grpcio handler set a binary trailer of 900 KB. Its client got OK, and no trailer. The test had compared only the codes.

## Cause

Past its limit of 1 MiB, h2's client leaves out the rest of a header block and says nothing. It fails only at a quarter more.

## Fix

The socket fails a block of over 1 MiB, and h2's limit is 3 MiB. So whatever h2 cuts short is still over 1 MiB, and the proxy refuses that. Raising h2's limit alone would only have moved the gap.
`proxy in` already measures each block before h2 has it.

## Test

    scripts/test-python -k a_long_trailer

## Cost

A server's header block may take three times the memory before it is refused. It ends its connection, which calls share when descriptors run out.
