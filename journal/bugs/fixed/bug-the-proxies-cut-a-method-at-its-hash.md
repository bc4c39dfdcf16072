# The proxies cut a method at its `#`

Found as: a lead of an independent review of the bindings

## How it showed

`/Service/Method#more` ran `/Service/Method`. A method without its first `/` ended `INTERNAL`, with no outcome. Without the proxies both are `UNIMPLEMENTED`.

## Cause

h2 reads a method as part of a URI.

## Fix

`proxy in` gives h2 the method as an ordinary header, as it does the authority. One that a URI cannot hold whole is `UNIMPLEMENTED` and not executed. `lbgrpc` now says the same, where it said `INTERNAL`.

## Test

    cargo nextest run -p lanebreak-grpc cut_at_a_hash
    scripts/test-python lab/languages -k server_lacks

## Cost

None that was measured.
