# Four caches behind the name `lanebreak-cache`. Routers may look keys up, and engines may also load and store.
#
#     lanebreak keygen --role router > router.key; lanebreak keygen --role engine > engine.key
#     kubectl create secret generic lanebreak-cache --from-file=keys=<(cat router.key engine.key)
#     kubectl apply -f deploy/cache.yaml
#
# Give each client its role's key, and the label `lanebreak-cache-client: "true"`.
apiVersion: v1
kind: Service
metadata:
  name: lanebreak-cache
spec:
  # Headless, since a call must name the pod that runs it.
  clusterIP: None
  selector: {app: lanebreak-cache}
  ports:
    - {name: express, port: 7400, protocol: UDP}
    - {name: bulk, port: 7401, protocol: UDP}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lanebreak-cache
spec:
  serviceName: lanebreak-cache
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: lanebreak-cache}
  template:
    metadata:
      labels: {app: lanebreak-cache}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: cache
          image: lanebreak:0.2.0
          args:
            - cache
            - --listen=0.0.0.0:7400
            - --memory=2GiB
            - --admin=0.0.0.0:9400
            - --allow=router=cache.look_up
            - --allow=engine=cache.look_up,cache.get,cache.store
          env:
            - {name: LANEBREAK_KEY_FILE, value: /etc/lanebreak/keys}
          ports:
            - {name: express, containerPort: 7400, protocol: UDP}
            - {name: bulk, containerPort: 7401, protocol: UDP}
            - {name: admin, containerPort: 9400, protocol: TCP}
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
          # There is no limit on CPU, since a throttled process stops for tens of milliseconds.
          # Values in flight take memory beside those that are held.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 12Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # The whole folder is mounted, since a `subPath` would not follow the Secret.
          volumeMounts:
            - {name: keys, mountPath: /etc/lanebreak, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: lanebreak-cache}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lanebreak-cache
spec:
  podSelector:
    matchLabels: {app: lanebreak-cache}
  # Callers open every flow, so a cache needs no rule to send.
  policyTypes: [Ingress, Egress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {lanebreak-cache-client: "true"}
      ports:
        - {protocol: UDP, port: 7400}
        - {protocol: UDP, port: 7401}
    - from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
      ports:
        - {protocol: TCP, port: 9400}
