# A forbidden request of 64 MB was received whole

Found as: an independent review, grpc-11, design-18 and C22

## How it showed

A role with no rule called a cache, with a byte of metadata or by `cache.store`. Each call ended `Forbidden` after 66 MB had crossed the link.

## Cause

A long request was screened by its method alone. With metadata that is the envelope's, and a handler's own rule was asked only with the body.

## Fix

The screen reads an envelope's true method from the head. A handler whose rule needs no body gives it by `permit_caller_if`, which is asked at once.
The handler of files still reads its verb from the body. A ping of any length is allowed to every role anyway, so no policy keeps a member off the link.

## What else was considered

Asking a `permit_if` with only the head. A program's own rule may look beyond it, and would then forbid good calls.

## Test

    cargo test -p lanebreak --test api refused_by_its_head

## Cost

None.
