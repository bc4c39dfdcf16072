# A call that was packed again lost its urgency

Found as: an independent review of 0e476101, design-4

## How it showed

By reading. A call is taken out of its bundle when it is held for a lookup, or when its peer's key changes. An urgent call or a long poll then became an ordinary one. In a test, it waited behind a full window.

That test met a second fault, which the review lists under design-15. An urgent call could join a bundle that was waiting for its window. It then waited for the next look at that peer, and took up to 31 ordinary calls past the windows with it.

## Cause

`unpack` made the call anew from its bundle's class, and left the fields that it did not name to their defaults. Urgency was not part of the class.

## Fix

An open call keeps its `CallTerms`, and is made anew from them. Both conversions name every field, so a new one cannot be forgotten. Urgent calls share bundles only with each other.

## Test

Both fail on 0e476101.

    cargo nextest run -p lanebreak-proto holds::an_urgent_call

## Cost

Eight bytes for each open call.
