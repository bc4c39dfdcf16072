# Faults on separate machines

**The question.** [On 256 VMs](256-machines.md#faults) the last release ended calls late, and failed thousands between healthy hosts when a third were frozen or cut off.
One machine has not shown that. Why did it happen, and does the new lane do it too? One machine cannot say, since its hosts share one speed and one hypervisor.
We begin with 51 VMs, and add more only if bcfcbf23 does not fail there.
