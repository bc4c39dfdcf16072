# After an outage, a session never gave up its marks

Found as: the audit's scene `marks`, seed 9701

## How it showed

A server was cut off for 3.6 s, and meanwhile a hop began to drop packets with a DSCP. One caller's calls to it failed for as long as that lasted (P136). The scene showed it in one run of three.
Between two endpoints under nftables it showed every time, at 44806875 too: drop the caller's first port for a second, then everything for 3.5 s, and then what has a DSCP.

## Cause

In an outage a caller replaces its source ports. The server still sent the answers to its tests to the old port, and only those answers could show that unmarked packets pass. A NAT that rebinds does the same.

## Fix

A test is answered at its source too, if that is another port of the validated host. The answer is no longer than the test.

## What else was considered

The first guess was that knocks become too rare in a long outage. But 147 outages on the virtual clock all recovered in half a second, since that network never replaces a port.

## Test

    cargo test -p lanebreak-proto --lib ports_have_changed

## Cost

A test from another port draws two answers, both to the validated host. If the caller's IP address changes in the same outage, the answers still go astray.

## Review

At first only the source was answered. An independent review found that this broke callers whose firewall admits only their own two ports (lanes-1). The test is `terms_are_found_though_the_callers_other_ports_are_closed`.
