# `proxy in` could not follow a name to another interface

Found as: a lead of an independent review of the operator's tools

## How it showed

`--peer` was a name whose address moved from loopback to another host. Every later call ended `UNAVAILABLE`.

## Cause

The proxy bound the address that faced the name's first address at its start.

## Fix

It binds the wildcard for a name, as it did for a service.

## Test

    scripts/test-python lab/networks/test_proxy.py

## Cost

On a host with several interfaces it no longer learns its link's rate, and takes the smallest MTU, unless it is given `--bind`.
