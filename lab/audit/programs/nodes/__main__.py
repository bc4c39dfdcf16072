"""Starts a node: python -m nodes MODULE[.FUNCTION] SETTINGS"""

import asyncio
import importlib
import inspect
import json
import sys

from nodes import watch_for_holds

module, _, function = sys.argv[1].partition(".")
main = getattr(importlib.import_module(f"nodes.{module}"), function or "main")
watch_for_holds()
if inspect.iscoroutine(result := main(**json.loads(sys.argv[2]))):
    asyncio.run(result)
