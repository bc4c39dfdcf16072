# Streams on trunks ended cleanly at a timeout, and late at a close

Found as: an independent review

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Go handler that returns when its context ends gave 105 of 150 timed-out streams a clean end (P47, P48) | The handler's own timer fired before either end's | A handler that returns after its deadline has not succeeded | `a_handler_that_stops_at_its_deadline` |
| With a silence of 8 s, a busy client noticed its server's close only after 10.7 s | A close was told only to a held call, and a busy trunk is mostly between two | The close waits up to 100 ms for such a client's next call | `a_server_that_closes_tells_a_busy_client` |
| A client that closed before its stream's first item left the handler running for the silence | A cancelled `Open` was taken for one that had timed out | One that is cancelled during its hold ends its stream | `a_client_that_closes_while_its_open_is_held` |
| A client whose key was removed kept its stream for the silence | The refusal was retried like any loss | It ends the trunk, after the usual silence. The first fix did so at once, and ended streams whose server got a new key half a second late | `a_removed_key_ends_a_stream_at_both_ends` |
| An `srv:` name's members left when its search domain failed | The resolver went on to the bare name, which has no records | The search list is walked here, and stops at a failure | `several_workers_of_one_host_are_members` |

    cargo nextest run -p lanebreak-stream -p lanebreak TEST
