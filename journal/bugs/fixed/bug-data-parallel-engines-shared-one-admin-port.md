# Data-parallel engines were given one admin port, and did not start

Found as: an independent review of 0e476101, clients-3

vLLM with `--data-parallel-size 2` and the setting `admin` did not start, since only the tensor-parallel rank moved that port. It now moves with both ranks, as the port for KV does. That costs nothing.

    scripts/test-python -k admin_ports_of_its_own
