# `srv:` stayed with a first name server that was of no use

Found as: an independent review of the fix for reports-3

## How it showed

The second name server knew the fleet, and `dns:` found its members at once.

- Nothing listened at the first. With three search domains, a new caller's calls failed for 15 s. On 0e476101 none did.
- The first did not recurse, and gave referrals. The service had no members for as long as anybody watched.

## Cause

Name servers are now [asked in turn](bug-srv-believed-the-quickest-name-server.md). hickory's sockets are not connected, so a closed port looks like silence, and costs 5 s in each domain. It also reports a referral as "no records".

## Fix

`name_servers.rs` gives hickory connected sockets, and counts a referral as a failure.

## Test

    cargo test -p lanebreak --test services -- srv::a_name_server_whose srv::a_referral

## Cost

Fifty lines, and a direct use of `async-trait`, which hickory had brought already.
