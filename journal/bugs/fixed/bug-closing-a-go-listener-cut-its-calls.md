# Closing an `lbgrpc` server's listener cut the calls that had begun

Found as: an independent review, clients-10

## How it showed

`listener.Close()` came before `GracefulStop`. A handler of 300 ms was cancelled, and its client got `UNKNOWN` after 12 s.

## Cause

`Serve` closed its endpoint as it returned, with no drain.

## Fix

`Serve` begins a drain, and closes the endpoint after it. Leaving the endpoint to `Stop` was weighed and dropped: new clients would still be served, and the ports would stay taken.

## Test

`TestClosingTheListenerLetsTheCallsThatHaveBegunFinish` in `go/lbgrpc/load_test.go`:

    scripts/test languages

## Cost

`Serve` returns up to half a second later.
