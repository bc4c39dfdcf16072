# `proxy out` refuses some servers that would report a cut upload

Found as: an independent review, rpcs-4

## How it showed

Every call to a tonic server that set `max_frame_size`, or to grpc-go under a prefix of a `net/http` mux, got `FAILED_PRECONDITION`.

## Cause

[The guard against cut uploads](bug-proxy-out-gave-uploads-to-an-unguarded-grpcio.md) admits only servers that it knows. It knows tonic by its default size of frames, and grpc-go by that or by its answer to the probe.
Before that guard, both servers were given calls.

## Fix

Such a tonic server answers the probe with a bare `UNIMPLEMENTED`, and the mux with an HTTP 404. The bug was first left open, since a C core may give the one and a proxy before it the other.
But hyper and `net/http` add a `date`, which the C core does not, and no `server`, which nginx and Envoy do. Either answer is admitted with just those signs.

## Cost

A forwarder on hyper or `net/http` that gives such an answer is taken for the server, as [others are](../open/bug-a-vouched-for-c-core-takes-cut-uploads-for-whole.md).

## Test

`a_tonic_server_is_given_calls_whatever_the_size_of_its_frames` in `crates/grpc/tests/proxies/c_core.rs`:

    cargo test -p lanebreak-grpc --test proxies size_of_its_frames
