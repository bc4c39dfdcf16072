# A floating address led to a stranger while the resolver failed or was slow

Found as: an independent review, second-4

## How it showed, and why

An address passed to a standby that was running already. When no lookup can tell, a caller believes a server's word on how long it has had its address (rule S10). That word was wrong in three ways, against P17.

| The standby | Calls that ran on it | Cause |
|---|---|---|
| Had the address at its start, lost it and got it back. DNS was down | 30 of 30 | It listed its host's addresses only once |
| The same, with DNS right but slower than half of the call's time | 1 of 30 | The same |
| Ran 44806875, and never had the address | 30 of 30 | Its clock was taken for a tenure |

## Fix

- A server follows the kernel's news of its host's addresses (`crates/udp/src/address_ages.rs`). It reads them at each hello, so that needs no thread, and a pause cannot make it miss any.
- A caller believes no tenure that overlaps another server's last answer at that address. That covers a standby which has the address all along, while a route moves.
- A clock stands in for a tenure only beside a watermark, which shows that the server has the last one's host.

The kernel also stamps each address with its time. That only [tells one tenure from the next](bug-other-addresses-took-a-servers-tenure-away.md): it counts by a clock of its own, which was 0.35 s behind ours, and so would overstate one.

## Test

The first two in `crates/lanebreak/tests/services/floating_addresses.rs`. `crates/proto/src/tests/wire.rs` has the welcome that states nothing.

## Cost

An endpoint has one more descriptor, and a hello from another host costs one more system call.
A server of 44806875 that a caller has never met [cannot be called while the resolver fails](../open/bug-a-failing-resolver-shuts-out-a-server-that-may-be-new.md), which is the first half of tenants-3 again. Its packets are those of the standby above.
