# `lanebreak_certificate_trouble` stayed 1 after a clock was set right

Found as: an independent review of 0e476101, reports-10

## How it showed

The clock was stepped two days ahead, and back. Calls and `/readyz` recovered, and the gauge did not.

## Cause

The files were judged again only at a later date, and none was left.

## Fix

A choice holds between two dates, and is made again when the clock is outside them on either side.

## Test

By `cargo test -p lanebreak-tls`:

- `a_complaint_ends_when_a_clock_that_was_ahead_is_set_right`

## Cost

None.
