# Tests that changed with the mends of C and Go

None was deleted.

| Test | Change | Reason |
|---|---|---|
| The helper `serve`, in `crates/c/tests/api.c` | It polls again after a count of 0 | A signal now ends the wait of `lb_poll` |
