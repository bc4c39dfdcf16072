# Makes the caches of cache.yaml use the Secret of certificates.yaml, which says how to apply this.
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
            - --ca=/etc/lanebreak/ca.crt
            - --allow=spiffe://cluster.local/router=cache.look_up
            - --allow=spiffe://cluster.local/engine=cache.look_up,cache.get,cache.store
      volumes:
        - name: keys
          secret: {secretName: lanebreak-cache-tls}
