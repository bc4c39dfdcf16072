# Makes the caches of cache.yaml use the Secret and the ConfigMap of certificates.yaml, which says how to apply this.
spec:
  template:
    spec:
      containers:
        - name: cache
          args:
            - cache
            - --listen=0.0.0.0:7400
            - --memory=2GiB
            - --admin=0.0.0.0:9400
            - --certificate=/etc/lanebreak/tls.crt
            - --private-key=/etc/lanebreak/tls.key
            - --ca=/etc/lanebreak-ca/ca.crt
            - --allow=spiffe://cluster.local/router=cache.look_up
            - --allow=spiffe://cluster.local/engine=cache.look_up,cache.get,cache.store
            - --allow=spiffe://cluster.local/operator=lanebreak.doctor,cache.stats,cache.delete,cache.clear
          volumeMounts:
            - {name: ca, mountPath: /etc/lanebreak-ca, readOnly: true}
      volumes:
        - name: ca
          configMap: {name: lanebreak-ca}
        - name: keys
          secret: {secretName: lanebreak-cache-tls}
