# `proxy out` refuses some servers that would report a cut upload

Found as: an independent review, rpcs-4

Kind: Calls that fail though their load fits

Users see: `proxy out` refuses every call, as not executed, to a tonic server that sets `max_frame_size`, and to grpc-go under a prefix of a `net/http` mux. Give it `--server-checks-uploads`.

## Cause

[The guard against cut uploads](../fixed/bug-proxy-out-gave-uploads-to-an-unguarded-grpcio.md) admits only servers that it knows. It knows tonic by its default size of frames, and grpc-go by that or by its answer to the probe.
Before that guard, both servers were given calls.

## Why it is open

No fix was built. Such a tonic server answers the probe with a bare `UNIMPLEMENTED`, as a C core may, and the mux with an HTTP 404, as a proxy in front of a C core may.
To admit either answer would let a cut upload pass for a whole one again, which is worse.

## Test

`a_tonic_server_is_given_calls_whatever_the_size_of_its_frames` in `crates/grpc/tests/proxies/c_core.rs`:

    cargo test -p lanebreak-grpc --test proxies size_of_its_frames
