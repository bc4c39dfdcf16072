# `lbgrpc` dropped a tap handle's details, and a header named `trailer`

Found as: an independent review

## How it showed

By HTTP/2 both arrived, and by Lanebreak neither did.

## Cause

`recorder.fail` wrote no details. `Flush` deleted all values of `Trailer`, in which `ServeHTTP` announces its own three trailers.

## Fix

The details are written, and only those three values are deleted, once each.

## Test

`TestATapHandlesStatusKeepsItsDetails` and `TestAHeaderNamedTrailerArrives` compare both transports. Both failed before.

    scripts/check-grpc-go v1.86.0

## Cost

None.
