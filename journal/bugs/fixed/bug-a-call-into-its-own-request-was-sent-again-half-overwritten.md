# A call into its own request was sent again half overwritten

Found as: an independent review of 0e476101, lane-5

## How it showed

A declared call through a service had one array of 500,000 ones as both request and buffer. Its member was killed amid the response. The successor's handler, which doubles each number, got ones and twos, and the call succeeded with twos and fours, 5 times of 5.

## Cause

The overlap is allowed, because a response begins only after its request has arrived. That holds for one try. A service keeps the request by reference for the next.

## Fix

`Endpoint::call_into` copies a long request that overlaps its buffer, if the method is declared. No other call is sent again once its response has begun, and a short request is a copy already.
Python, C and Go all call that function, so none has a rule of its own.

It compares addresses. Two different mappings of one file are not seen to overlap, here or in the bindings' checks of a step.

## Test

On 0e476101 it fails 4 cases of 14. It lends memory through the crate that the bindings use.

    cargo nextest run -p lanebreak --test crossed a_call_into_its_own_request

## Cost

A declared call into a buffer, with a request of over 8 KiB, lists its buffer's runs once. If they overlap, it copies the request.
