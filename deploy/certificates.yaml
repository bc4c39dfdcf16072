# Certificates from cert-manager for the caches of cache.yaml and for their clients, in place of keys.
#
#     kubectl create secret tls lanebreak-issuer --cert=ca.crt --key=ca.key
#     kubectl create configmap lanebreak-ca --from-file=ca.crt
#     kubectl apply -f deploy/cache.yaml -f deploy/certificates.yaml
#     kubectl patch statefulset lanebreak-cache --patch-file deploy/certificates.patch.yaml
#
# Outside the namespace `default`, first put yours in its place in `dnsNames`.
# Each client mounts its own Secret and the ConfigMap, as the patch does. The `ca.crt` in a Secret will not do: it has only the CA
# that issued that certificate. To replace the CA, add the new one to the ConfigMap, then replace the Secret `lanebreak-issuer`,
# and remove the old CA once every certificate has been renewed.
# Caches that already have clients must pass through the stages in docs/certificates.md.
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  name: lanebreak
spec:
  ca: {secretName: lanebreak-issuer}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: lanebreak-cache
spec:
  secretName: lanebreak-cache-tls
  issuerRef: {name: lanebreak}
  # A client checks the name by which it calls: the Service's or a pod's, as short as its search domains allow.
  dnsNames:
    - lanebreak-cache
    - lanebreak-cache.default
    - lanebreak-cache.default.svc
    - lanebreak-cache.default.svc.cluster.local
    - "*.lanebreak-cache"
    - "*.lanebreak-cache.default"
    - "*.lanebreak-cache.default.svc"
    - "*.lanebreak-cache.default.svc.cluster.local"
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  duration: 24h
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: lanebreak-router
spec:
  secretName: lanebreak-router-tls
  issuerRef: {name: lanebreak}
  uris: ["spiffe://cluster.local/router"]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  duration: 24h
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: lanebreak-engine
spec:
  secretName: lanebreak-engine-tls
  issuerRef: {name: lanebreak}
  uris: ["spiffe://cluster.local/engine"]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  duration: 24h
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: lanebreak-operator
spec:
  secretName: lanebreak-operator-tls
  issuerRef: {name: lanebreak}
  uris: ["spiffe://cluster.local/operator"]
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
