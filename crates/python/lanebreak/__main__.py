"""The `lanebreak` command, without the lab. It is part of the extension, so the wheel has the library once."""

import signal
import sys

from . import _native


def main() -> int:
    # Python's handler would act only once the command had returned.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    return _native.run_command(sys.argv[1:])


if __name__ == "__main__":
    sys.exit(main())
