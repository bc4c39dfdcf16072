# one-commit-protocol
