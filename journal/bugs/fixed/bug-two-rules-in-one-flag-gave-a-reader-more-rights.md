# Two rules in one `--allow` gave a reader the right to push

Found as: an independent review, ops-12

## How it showed

With `--allow 'engine=transfer.pull,trainer=transfer.pull,transfer.push'` the server started with no warning, and `engine` replaced a file. A semicolon, a space or a newline between the rules did the same.

## Cause

Any text passed for a method, so the second rule's methods went to the first role.

## Fix

The commands take only what has the form of their methods: `*`, a dotted name or a gRPC path. That also refuses `trainer:transfer.pull` and a bare `trainer`, which a check for `=` would miss.
The libraries do not split rules, so no method can move to another role there.

## Test

    cargo test -p lanebreak-lab --test operating two_rules_in_one_flag

## Cost

A server with such a flag no longer starts.
