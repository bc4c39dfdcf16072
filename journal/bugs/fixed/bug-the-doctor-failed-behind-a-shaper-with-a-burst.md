# `doctor` failed on a slow link that let a burst through

Found as: an independent review, ops-22

## How it showed

Behind a token bucket of 4 Mbit/s with a burst of 256 KB, `doctor --gentle` exited 1. Pings of 50 KB worked.

## Cause

The first ping fitted the burst, so the doctor took the link for a fast one. It then sent a ping ten times as long, whose failure ended the run.

## Fix

If that ping fails, it uses one of the first length.

## Test

    scripts/test-python lab/networks/test_doctor.py -k burst

## Cost

None.
