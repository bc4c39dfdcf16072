# The changelog called a replaced handler an error

Found as: an independent review of 0e476101, suspects-15 and D5

The changelog of 0.2.0 said that giving a method two handlers is an error. Only the builder refuses that. A running endpoint's `handle` replaces the handler, as its own documentation says.
The code was right, so the changelog's row is corrected. No test is needed, and it costs nothing.
