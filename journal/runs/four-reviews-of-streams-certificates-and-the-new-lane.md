# Four reviews of streams, certificates, the new lane and pinned pulls

Each was by somebody who had written none of the code, with the system's own programs as separate processes and a checker of their own. They found 25 faults, of which seven gave a wrong answer.

| Subject | Load | Finds | Wrong answers among them |
|---|---|---|---|
| Streams, `srv:` and `lbgrpc` | About 100,000 streams through 102 faults, and 81,000 gRPC calls | 6, all mended | A stream that had timed out ended cleanly, if its Go handler returned at `ctx.Done()` |
| Certificates | 137,546 calls through 216 renewals, 12 changes of CA and 32 other faults, on both lanes | 12, all mended. The last two cures were not checked again | A resumed transfer lost the check of its server's name. Two kinds of CRL also revoked nobody |
| The driver and the new lane | 6.1 million calls through 511 faults. 30 of the audit's 76 scenes, shortened, on both lanes | 3, of which [one is open](../decisions/the-new-lane.md#what-kept-it-from-being-the-default) | [A false *not executed*](../bugs/fixed/bug-a-late-report-of-one-push-was-taken-for-its-neighbours.md), on the new lane |
| Pinned pulls | 23 scenes | 4, all mended | All four delivered a version that had been written to during its pull. bcfcbf23 was right in the cases of two |

No review saw a call run twice, or a wrong byte. **Every review of pinned pulls so far has found a wrong success**, and the four cures have not been reviewed.

The audit's relayed scenes failed their rule against needless errors, since calls now fail fast in an outage of over two seconds. Their clients now ask to wait, as the other hosts of the audit do. So no audited call uses the default as such.

## Tests that were judged weaker

The fourth review also read the tests that their authors had changed. Most of those that it called weaker were restored. These were not:

- The test of a stream behind a NAT pings first, since a new stream's `peer` can be the old address.
- The test of idle streams bounds only their fetches.
- `handlers_that_only_compute_take_turns` no longer covers handlers of under 20 ms.

P221 has no audit scene with certificates, only a test of plain calls.
Nobody else has checked the restored ones, the changed tests of gRPC and of the driver, or the change to the relayed scenes.

## Leads that nobody followed

- Hosts that pull a folder together may serve pieces to members that the source's policy denies.
- A caller that is paused while its server is revoked. Certificates with Go, C, `srv:`, IPv6 or a skewed clock, and the hourly change of a pair's key. No review has read the code against the documents of TLS and rustls.
- A stream with a long silence, opened to a server that has just died, may wait out that silence. Tokens once stalled for 2.7 s beside large items, behind an MTU black hole.
- `heirs` broke P221 on both lanes when it was scaled down. Relayed scenes had other errors on starved cores, and one complaint about P31 on the new lane.
- 66 cancelled calls once ended *unknown* on the new lane. In two saturated loads calls ended hundreds of milliseconds late on both lanes, which may have been the harness.
- A crowd's pull of a renamed folder fails about half of the time if its source is then killed, though nothing was written.
- `test_a_copy_from_the_gpu_that_outlives_its_call_keeps_its_buffer_and_its_blocks` timed out once on an overloaded machine, and passed 72 times after that.

## Two tests that failed in a full run

- `a_wide_step_starts_send_threads_on_separate_cores_and_the_close_ends_them` failed in 2 runs of 24. Sends are shared only if 32 of them take over 150 us and the caller is not behind, and the test ensured neither. Which of the two failed was not traced.
  Its requests now take two packets, lone calls come between its steps, and it steps until the threads start. Its assertions are the same. It then passed 80 runs of 80.
- `a_ping_that_has_spent_half_of_its_time_on_a_handshake_proves_no_silence` failed once, and passed 40 times after that. By reading, a ping that the watchdog ends has no time of departure, and was taken to have left at once.
  Such a ping now proves nothing. That this was the cause is a guess, and no test forces it.
