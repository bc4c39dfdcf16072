# Lbgrpc drops a tap handles details

Found as: an independent review, bridges-5

Users see: `lbgrpc` drops the details of a tap handle's status, and a response header named `trailer`.

## Cause

`recorder.fail` writes no details, and `Flush` deletes all of `Trailer`.

It repeated on real processes, and its control held. No fix or test has landed.
