# A role with no rights shut other roles out of a gRPC server

Found as: an independent review, grpc-15 and design-17

## How it showed

`guest` opened 16,384 streams to `proxy out --allow admin=*`, and sent no head on them. Every call of `admin` then ended `UNAVAILABLE`.

## Cause

The server admitted any role's `Open`, since the method is known only from the head.

## Fix

A role that may call no gRPC method at all is refused at its `Open`, with the same status as before.

## What else was considered

A time limit for the head. It would fail a long head on a slow link. And a role that may call one method can hold its places by calling that, as `docs/security.md` says of any member.

## Test

    cargo test -p lanebreak-grpc --test tonic takes_no_place_from_others

## Cost

None.
