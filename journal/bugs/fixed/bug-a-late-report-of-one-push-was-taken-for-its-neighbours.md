# A late report of one push was taken for its neighbour's

Found as: an independent review of the new lane, before any release used it

## How it showed

A caller cancelled two long requests to one peer. The earlier one ended *not executed*, though its handler had run and outlasted the deadline (P15). That happened to 77 of 3,566 such calls, with no fault.

## Cause

The bulk lane reports a message by its call's number. `Link::find_call` gave the latest open bundle at or below that number, and left it to each user to check that the bundle reaches so far. The branch for requests did not.
So once the later push had ended, its "cut short" proved that the earlier one had never arrived.

The scripted network hands reports over at once, and so never had one for a call that had ended.

## Fix

`find_call` returns only a bundle that has the call.

## Test

    cargo test -p lanebreak-proto --lib a_late_report_of_a_push
