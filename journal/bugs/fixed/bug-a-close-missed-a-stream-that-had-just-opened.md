# A client's close did not cancel a stream whose first answer it had not yet read

## How it showed

On a busy machine `test_closing_a_client_cancels_its_long_call_that_waits_for_a_thread` failed. In a loop, about one close in a hundred left its long call to run.
The caller was told *unknown*, which was true. The server dropped the handler only after the stream's silence, which a user may set to minutes.

## Cause

A close cancels an `Open` that is under way, and says goodbye to the server of each trunk. A stream whose `Open` had been answered, but which nobody had yet put on a trunk, was in neither set.
That lasted up to 100 ms if the application did not poll it. The first guess was the new express lane's close, which was not at fault.

## Fix

Each `Open` is listed with its server until its stream is on a trunk, and the close says goodbye to those servers too. The same loop then had no miss in 2,400 closes.
An `Open` to a name that was still being looked up when it was made is not listed, and a goodbye is sent only once. The silence still ends those streams.

## Test

`cargo test -p lanebreak-stream --test streams a_client_that_closes_before_it_has_read`
