# An upgrade after a crash cost a call, where the changelog said it would not

Found as: an independent review

## How it showed

A server of 44806875 with one caller was killed, and one of bcfcbf23 took its address. The caller's next call, made within 750 ms of its last answer, ended `SessionLost`.
The changelog said that this took over 256 sessions.

## Cause

The watermarks' file had got a new format, so that an edited or restored file is not believed. No test noticed that this is a stored format, and the changelog's condition was a guess.
It holds for any number of sessions: a caller trusts a session for 750 ms, and a successor that has no watermark must say *unknown*.

## Options

| | Verdict |
|---|---|
| Read the old format too | No. That format cannot show that it is the latest, so believing it brings back a call that runs twice |
| Infer from the successor's age that the call never ran | No. A floating address or a stalled clock then runs a call twice |
| Correct the changelog, and pin the format | Chosen |

## Fix

The outcome was true, and stays. The changelog now asks for SIGTERM for any server of 44806875. Two tests pin the file's format and the slot's layout, so that a later change of either fails a test.

## Test

    cargo test -p lanebreak-udp -p lanebreak-proto --lib of_the_last_release

## Cost

None.
