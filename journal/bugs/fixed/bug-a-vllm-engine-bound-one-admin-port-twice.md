# A vLLM engine with the setting `admin` bound one port twice

Found as: a developer's reading

## How it showed

With `admin` among the connector's `lanebreak` settings, a worker failed to start if it both prefilled and decoded. Every rank also asked for the same port. This was shown on workers without vLLM.

## Cause

Each endpoint of each rank got the same settings.

## Fix

The ranks' admin ports are as far apart as their UDP ports. A rank with two endpoints gives the port to the one that serves, since `/readyz` is about that. The other's metrics are not exported.

## Test

    scripts/test-python -k one_admin_port
