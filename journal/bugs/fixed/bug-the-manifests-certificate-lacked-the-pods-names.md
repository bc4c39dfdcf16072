# The manifest's certificate passed for only one of the caches' names

Found as: an independent review of 0e476101, tools-3 and reports-8

## How it showed

Only `lanebreak-cache` worked. A pod's short name, any name with the namespace, and `srv:` were all refused.

## Cause

`dnsNames` lacked the longer forms. And webpki wants two labels after a wildcard, so `*.lanebreak-cache` matched nothing.

## Fix

The manifest lists all four forms of the Service's name and of the pods'. A wildcard stands for one label before any name. That rule is ours, and uses the same list of names as a policy does.

## Test

In `crates/python/tests/test_certificates.py`, `test_the_manifests_cache_passes_for_each_name_by_which_kubernetes_finds_it`. No cluster or cert-manager was run: the test writes the Secrets as cert-manager does.
In `lanebreak-tls`, `a_wildcard_stands_for_one_label_even_before_a_single_other`.

## Cost

A fleet's own CA can now issue `*.svc`, which browsers would refuse.
