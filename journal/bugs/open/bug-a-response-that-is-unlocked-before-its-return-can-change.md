# A response that is unlocked before its return can change

Found as: an independent review

Kind: Wrong answers

Users see: If handlers on several threads share one buffer, and release its lock as they return it, a call can succeed with another call's bytes. That is `with lock: return array` in Python, and `defer mutex.Unlock()` or `defer pool.Put(buffer)` in Go.

What to do: Return a copy that was made under the lock, or give each thread a buffer of its own. In Go, `request.Lend(onReturn)` lets `onReturn` release the buffer.

Proof: The lock is released inside the handler, so another thread can overwrite the buffer before the library has been told which buffer is the response. It then sees exactly what it would see if the handler had meant to return those bytes.

Other tools: grpcio's and grpc-go's servers also serialize a response after its handler has returned. A grpcio handler that returns `bytes` has made its own copy.

## How it showed

Sixteen Python threads filled one array of 64 KB under a lock, for steps of 64 calls. On a busy machine, the first wrong response came after 64 to 130,000 calls, in each of ten runs. With `array.copy()` under the lock, none of 378,000 was wrong.

## Options

| Option | Verdict |
|---|---|
| Copy in native code, with no Python between the return and the copy | It would make the race rarer. Python can still switch threads inside the handler, just after the release |
| Run one handler at a time | It ends the race, and all concurrency of handlers that wait |
| Accept only immutable responses | It ends the race in Python, and breaks every handler that returns an array. Go has no immutable slice |

## Test

`test_threads_may_share_an_array_under_a_lock`, in `crates/python/tests/test_reused_buffers.py`, forces the switch. It is an expected failure.

    scripts/test-python -k under_a_lock
