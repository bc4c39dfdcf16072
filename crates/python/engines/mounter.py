"""For `check_vllm.py`: an engine over whose model other weights are mounted, just after it has loaded its own."""

import subprocess

from lanebreak.vllm import LanebreakConnector


class LanebreakMounter(LanebreakConnector):
    def register_kv_caches(self, kv_caches):
        subprocess.run(
            ["mount", "--bind", self._extra["over_it"], self._config.model_config.model], check=True
        )
        super().register_kv_caches(kv_caches)
