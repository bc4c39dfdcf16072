# Under `MultiConnector`, the LMCache connector ended vLLM's server

Found as: a new case of `scripts/check-vllm-lmcache`

## How it showed

With vLLM 0.32.0 on CPU, `LanebreakLMCacheConnector` was listed after `NixlConnector`, as the guide allows. The first request got status 500, and the log said "Connector 'LanebreakLMCacheConnector' is not registered".

## Cause

`MultiConnector` reports each connector's statistics under its class's name, and the server finds that class in vLLM's registry. It ignores `kv_connector_module_path`.

## Fix

The package's plugin registers both connectors.

## Test

`test_vllm_can_find_the_connectors_by_name` in `crates/python/tests/test_plugins.py`, and that case of the script.
