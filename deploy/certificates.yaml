# Certificates from cert-manager for the caches of cache.yaml, in place of their keys. They need a CA Issuer called `lanebreak`.
#
#     kubectl apply -f deploy/cache.yaml -f deploy/certificates.yaml
#     kubectl patch statefulset lanebreak-cache --patch-file deploy/certificates.patch.yaml
#
# Give each client a Certificate with the URI spiffe://cluster.local/router or spiffe://cluster.local/engine.
# Caches that already have clients must pass through the stages in docs/certificates.md.
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: lanebreak-cache
spec:
  secretName: lanebreak-cache-tls
  issuerRef: {name: lanebreak}
  # A client checks the name by which it calls.
  dnsNames: [lanebreak-cache, "*.lanebreak-cache"]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  duration: 24h
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lanebreak-cache-tls
spec:
  podSelector:
    matchLabels: {app: lanebreak-cache}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {lanebreak-cache-client: "true"}
      ports:
        - {protocol: TCP, port: 7400}
