"""An offer: the blocks that a prefill engine holds for one prompt, and where to read them.

It travels through a proxy in NixlConnector's keys, and a client can write those keys as it likes. So the prefill
engine signs it, with a secret that lasts as long as the engine's process. A valid signature proves that this very
process offered these blocks for this prompt, whatever request ids or engine id an earlier process used.
"""

import hashlib
import hmac
import json
from array import array
from dataclasses import dataclass, replace
from typing import Any

# An endpoint listens on two ports, and needs the next fourteen to have all its paths.
PORTS_PER_RANK = 16


@dataclass(frozen=True)
class Offer:
    serial: int
    """The engine numbers its offers from 1."""
    blocks: tuple[int, ...]
    tokens: int
    prompt: str
    """The `prompt_digest` of those tokens."""
    signature: str = ""

    def signed(self, secret: bytes) -> "Offer":
        terms = json.dumps([self.serial, self.blocks, self.tokens, self.prompt]).encode()
        return replace(self, signature=hmac.digest(secret, terms, "sha256")[:16].hex())

    def is_signed_by(self, secret: bytes) -> bool:
        return hmac.compare_digest(self.signature.encode(), self.signed(secret).signature.encode())

    def to_params(self) -> dict[str, Any]:
        return {
            "remote_request_id": f"{self.serial}.{self.prompt}.{self.signature}",
            "remote_block_ids": [list(self.blocks)],
            "remote_num_tokens": self.tokens,
        }

    @staticmethod
    def from_params(params: dict[str, Any]) -> "Offer":
        serial, prompt, signature = str(params["remote_request_id"]).split(".")
        (blocks,) = params["remote_block_ids"]
        return Offer(
            int(serial), tuple(map(int, blocks)), int(params["remote_num_tokens"]), prompt, signature
        )


@dataclass(frozen=True)
class Engine:
    """Where an engine's tensor-parallel ranks listen."""

    host: str
    port: int
    ranks: int

    def address(self, rank: int) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{host}:{self.port + PORTS_PER_RANK * rank}"

    def to_params(self) -> dict[str, Any]:
        return {"remote_host": self.host, "remote_port": self.port, "tp_size": self.ranks}

    @staticmethod
    def from_params(params: dict[str, Any]) -> "Engine":
        return Engine(str(params["remote_host"]), int(params["remote_port"]), int(params["tp_size"]))


def prompt_digest(request: Any, tokens: int) -> str:
    """Covers all of a request that decides the KV of its first `tokens` tokens, or who may share that KV."""
    adapter = request.lora_request.lora_name if request.lora_request else None
    media = [(item.identifier, item.mm_position.offset) for item in request.mm_features]
    digest = hashlib.sha256(json.dumps([adapter, media, request.cache_salt]).encode())
    digest.update(array("q", request.all_token_ids[:tokens]))
    if request.prompt_embeds is not None:
        digest.update(request.prompt_embeds[:tokens].float().contiguous().numpy(force=True))
    return digest.digest()[:16].hex()
