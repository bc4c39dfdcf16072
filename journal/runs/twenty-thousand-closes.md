# 20,000 closes in each language

    scripts/test wheel hosts && scripts/check-closes

Each round opens endpoints, keeps calls of 100 B to 2 MB going between them, and closes them after 0 to 15 ms. Rust and Python also have a stream under way, and Go a gRPC call.
In a third of the rounds the caller closes first, in a third the server, and in a third one endpoint is both. Every close must return, every call end, and every response be right.

At 58694d68, the four ran side by side on four cores, which other tests used too:

| | Rounds | Hangs or wrong responses | Seconds |
|---|---|---|---|
| Rust | 20,001 | 0 | 1,300 |
| C, under AddressSanitizer | 20,001 | 0 | 1,549 |
| Go, under the race detector | 20,001 | 0 | 1,225 |
| Python, with threads | 20,001 | 0 | 1,356 |

A caller whose server closed first is closed next, so this does not show that its calls would have ended by themselves. `lab/languages/test_each_other.py` shows that of a server that is killed.
