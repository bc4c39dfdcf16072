"""The parts of the vLLM connector that need no network: leases, the plan of reads, and what is refused at start."""

from collections import Counter
from types import SimpleNamespace

import pytest

from lanebreak.errors import SetupError
from lanebreak.vllm._layout import check_engine, page_geometry
from lanebreak.vllm._leases import Leases, Refused
from lanebreak.vllm._offer import Offer
from lanebreak.vllm._pools import READ_BYTES, plan_reads

FIRST, SECOND = (Offer(serial, (4, 2), 20, "prompt").signed(b"secret") for serial in [1, 2])


@pytest.fixture
def clock():
    return SimpleNamespace(now=0)


@pytest.fixture
def leases(clock):
    leases = Leases(30, lambda: clock.now)
    leases.secret = b"secret"
    return leases


def test_a_lease_lasts_from_its_last_renewal(leases, clock):
    leases.announce("a", FIRST)
    clock.now = 29
    leases.renew(FIRST)
    clock.now = 58
    assert leases.collect() == set()
    clock.now = 59
    assert leases.collect() == {"a"}
    assert leases.collect() == set()


def test_an_ended_lease_admits_no_reader_and_waits_for_those_that_it_has(leases):
    leases.announce("a", FIRST)
    leases.begin_read(FIRST.signature)
    leases.release(FIRST)
    with pytest.raises(Refused):
        leases.begin_read(FIRST.signature)
    with pytest.raises(Refused):
        leases.renew(FIRST)
    assert leases.collect() == set()
    leases.end_read(FIRST.signature)
    assert leases.collect() == {"a"}


def test_a_collected_offer_cannot_be_brought_back(leases):
    leases.renew(SECOND)
    leases.announce("a", FIRST)
    leases.release(FIRST)
    assert leases.collect() == {"a"}
    with pytest.raises(Refused):
        leases.renew(FIRST)
    assert leases.begin_read(SECOND.signature) == SECOND


def test_an_offer_released_before_it_was_announced_is_collected_only_after(leases):
    leases.release(FIRST)
    assert leases.collect() == set()
    leases.announce("a", FIRST)
    assert leases.collect() == {"a"}


@pytest.mark.parametrize("page_bytes", [4_096, 36_864, READ_BYTES, 3 * READ_BYTES])
@pytest.mark.parametrize("blocks", [1, 7, 128, 1_031])
def test_the_reads_cover_each_page_once_and_fit_their_buffers(page_bytes, blocks):
    sizes = [page_bytes, page_bytes // 2, page_bytes, page_bytes, page_bytes // 4]
    reads = list(plan_reads(sizes, blocks))
    pages = Counter((layer, block) for layers, places in reads for layer in layers for block in places)
    assert pages == {(layer, block): 1 for layer in range(5) for block in range(blocks)}
    for layers, places in reads:
        assert sum(sizes[layer] for layer in layers) * len(places) <= max(READ_BYTES, page_bytes)


def tensor(shape, strides):
    return SimpleNamespace(shape=shape, stride=lambda: strides, element_size=lambda: 2)


@pytest.mark.parametrize(
    ("layer", "geometry"),
    [
        (tensor((10, 4, 16, 128), (8_192, 2_048, 128, 1)), (16_384, 1)),  # LBHNC
        (tensor((10, 4, 16, 128), (8_192, 128, 512, 1)), (16_384, 1)),  # LBNHC
        (tensor((10, 4, 16, 128), (24_576, 2_048, 128, 1)), (16_384, 3)),  # BLHNC, with three layers
        (tensor((20, 4, 16, 128), (8_192, 2_048, 128, 1)), (32_768, 1)),  # two of the kernel's blocks in each
        (tensor((10, 1, 16, 576), (9_216, 92_160, 576, 1)), (18_432, 1)),  # MLA's one head
    ],
)
def test_pages_in_one_piece_are_found(layer, geometry):
    assert page_geometry("layer", layer, 10, "any") == geometry


@pytest.mark.parametrize(
    "layer",
    [
        tensor((10, 4, 16, 128), (2_048, 20_480, 128, 1)),  # heads outside blocks
        tensor((10, 4, 16, 128), (8_448, 2_048, 128, 1)),  # padded
        tensor((2, 10, 16, 256), (40_960, 4_096, 256, 1)),  # K and V apart
        tensor((20, 4, 16, 128), (16_384, 2_048, 128, 1)),  # a block's halves apart
    ],
)
def test_other_layouts_are_refused_by_name(layer):
    with pytest.raises(SetupError, match="does not support the KV cache layout LHBNC: layers.0 has"):
        page_geometry("layers.0", layer, 10, "LHBNC")


def spec(kind, **fields):
    return type(kind, (), {"tokens_per_state": 1, "block_size": 16} | fields)()


def group(manager, kind="AttentionSpec"):
    """As vLLM has them from 0.35 on."""
    specs = {"layer": spec(kind)}
    return SimpleNamespace(
        manager_cls=type(manager, (), {}), kv_cache_specs=specs, block_size=16, host_resident=False
    )


def check(
    specs=None,
    groups=None,
    speculation=None,
    extra=None,
    host_resident=False,
    non_causal=False,
    layer=None,
    **parallel,
):
    degrees = {f"{kind}_parallel_size": 1 for kind in ["pipeline", "decode_context", "prefill_context"]}
    config = SimpleNamespace(
        parallel_config=SimpleNamespace(**degrees | parallel),
        attention_config=SimpleNamespace(use_non_causal=non_causal),
        compilation_config=SimpleNamespace(static_forward_context={"layer": layer}),
        speculative_config=speculation,
        kv_transfer_config=SimpleNamespace(kv_connector_extra_config=extra or {}),
    )
    specs = specs or [spec("FullAttentionSpec")]
    groups = groups or [SimpleNamespace(kv_cache_spec=each, host_resident=host_resident) for each in specs]
    check_engine(config, SimpleNamespace(kv_cache_groups=groups))


def test_full_attention_and_mla_are_supported():
    check(speculation=SimpleNamespace(method="ngram"))
    check(groups=[group("FullAttentionManager")])
    check(groups=[group("FullAttentionManager", "MLAAttentionSpec")])
    check([spec("UniformTypeKVCacheSpecs", kv_cache_specs={"a": spec("MLAAttentionSpec")})])


@pytest.mark.parametrize(
    ("options", "name"),
    [
        ({"pipeline_parallel_size": 2}, "pipeline_parallel_size=2"),
        ({"decode_context_parallel_size": 2}, "decode_context_parallel_size=2"),
        ({"prefill_context_parallel_size": 4}, "prefill_context_parallel_size=4"),
        ({"specs": [spec("SlidingWindowSpec")]}, "SlidingWindowSpec"),
        ({"specs": [spec("FullAttentionSpec"), spec("MambaSpec")]}, "MambaSpec"),
        ({"specs": [spec("UniformTypeKVCacheSpecs", kv_cache_specs={"a": spec("RSWASpec")})]}, "RSWASpec"),
        ({"specs": [spec("MLAAttentionSpec", tokens_per_state=4)]}, "tokens_per_state=4"),
        ({"specs": [spec("FullAttentionSpec")] * 2}, "2 KV cache groups"),
        ({"host_resident": True}, "host-resident"),
        ({"speculation": SimpleNamespace(method="eagle")}, "eagle"),
        ({"extra": {"bidirectional_kv_xfer": True}}, "bidirectional_kv_xfer"),
        ({"specs": [spec("FullAttentionSpec", non_causal=True)]}, "non-causal"),
        ({"layer": spec("PrefillPrefixLMAttention")}, "non-causal"),
        ({"groups": [group("SlidingWindowManager")]}, "SlidingWindowManager"),
        ({"groups": [group("RSWAManager")]}, "RSWAManager"),
        ({"groups": [group("FullAttentionManager", "HiddenStateCacheSpec")]}, "HiddenStateCacheSpec"),
        ({"non_causal": True}, "non-causal"),
        ({"extra": {"lanebreak": {"without_keys": True}}}, "without_keys"),
    ],
)
def test_other_engines_are_refused_by_name(options, name):
    with pytest.raises(SetupError, match=f"does not support .*{name}"):
        check(**options)
