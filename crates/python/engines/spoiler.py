"""The control for `check_vllm.py`: a decoder that turns over the signs in one block of each load, once it has ended."""

from lanebreak.vllm import LanebreakConnector
from lanebreak.vllm._scheduler import Load


class LanebreakSpoiler(LanebreakConnector):
    def register_kv_caches(self, kv_caches):
        super().register_kv_caches(kv_caches)
        self.layers, self.victims = list(kv_caches.values()), {}

    def start_load_kv(self, *arguments, **options):
        for order in self._get_connector_metadata().orders:
            if isinstance(order, Load):
                self.victims[order.request_id] = order.blocks[len(order.blocks) // 2]
        super().start_load_kv(*arguments, **options)

    def get_transfer_results(self, finished_req_ids):
        results = super().get_transfer_results(finished_req_ids)
        for request_id in results.finished_recving:
            for layer in self.layers:
                layer[self.victims[request_id]].neg_()
        return results
