# A role ran any gRPC method, by a path with an allowed method's hash

Found as: an independent review, operator-1

## How it showed

A tonic server allowed `reader` only `/testbed.Greeter/Greet`. A stock client ran `/testbed.Talk/Say?gpXz7=vM93Hx8P5`, whose query took seconds to find.

## Cause

The policy kept only each name's 64-bit FNV-1a hash. That is sound where the call is dispatched by the same number. gRPC dispatches by text, and so does a handler that asks `allows` about a name from its request.

## Fix

`Access` keeps the rules' text. `allows` takes a `Permission`: a name is compared as text, and a `Method` as a number. `Access` also owns the rule `/package.Service/*`, which `crates/grpc` had.

The search for the same mistake found that the wildcard covered `/open.Service/..%2Fshut.Service%2FClear`, which a server behind `proxy out` may decode. It now covers only plain names.
The other callers of `allows` give a constant, or the number by which they dispatch. A stream is tied to a hash of its client's role, but the server's own file names the roles.

## What else was considered

A cryptographic hash for methods would change the wire and every constant, and 64 bits would still stand for a name. Refusing every query would mend only this one way to choose the text.

## Test

    cargo test -p lanebreak-grpc --test tonic -- the_hash_of_an_allowed a_services_wildcard

Both failed without the fix.

## Cost

`Access::allows` no longer takes a program's own type that converts to `Method`. The program must convert it first.
