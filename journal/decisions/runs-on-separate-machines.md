# A run that nobody conducts

The lab's checkers rest on three things that separate machines lack: one clock, one memory that outlives every host, and
a conductor that knows each fault because it inflicts it.

**Records.** A log written by a thread loses its last milliseconds to a SIGKILL, and an execution lost that way makes an
honest "ok" look like a broken promise, or hides a second run. A sync in each handler would put the disk in the express
lane. So a host keeps the very page that it has in the lab, in a mapped file. That survives any death of the process and
no death of the kernel, and `merge` does not excuse the loss: a test removes a replaced machine's file, and must get
"ok with 0 executions".

**Clocks.** Synchronising them was not needed. Latency and the two seconds are on the caller's clock, and executions are
only counted. The wall clock is turned into the monotonic one once for each boot and kept in the file, so a host that
restarts after its clock was stepped by an hour finds the same zero. Only a wave's goodput mixes clocks. On 51 VMs they
began 10 ms apart and drifted to 110 ms in an hour, which understates the goodput of a push by up to a tenth, for every
transport alike.

**Faults.** A host signs a logbook every 5 ms, and the gaps are its kills and pauses. The price is that a host could
excuse its own crash, so the report opens with the count of them, to be held against what was done. In the first run with
faults the logbooks had 62 kills and 9 pauses, exactly those inflicted. Cuts cannot be seen from inside, and are told to
`merge`.
