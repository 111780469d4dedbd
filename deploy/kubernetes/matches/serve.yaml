# A server of many matches and its standby, on two labelled nodes. Write each a config file as in
# docs/broadcaster/matches.md, with its node's public name as `domain`.
#   kubectl create secret generic swarmcast-serve --from-file=swarmcast-serve-0=live.toml --from-file=swarmcast-serve-1=standby.toml
#   kubectl label node NODE-0 NODE-1 swarmcast/serve=true
#   kubectl exec swarmcast-serve-0 -- swarmcast stream add derby --data /data
# `kubectl get pods -o wide` says where to point each name. A storage class of local disks keeps each pod on its node.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: swarmcast-serve
spec:
  replicas: 2
  serviceName: swarmcast-serve
  # Neither is ready until it has heard from the other.
  podManagementPolicy: Parallel
  # In an upgrade, encoders must be back at one before the other stops.
  minReadySeconds: 30
  selector:
    matchLabels: &labels {app.kubernetes.io/name: swarmcast, app.kubernetes.io/component: serve}
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {swarmcast/serve: "true"}
      # A Service would hide viewers' addresses. The host's ports also keep the two on separate nodes.
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: serve
          image: swarmcast
          args: [serve, "--config=/secret/$(POD_NAME)", --data=/data, --log-format=json]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: swarm, containerPort: 443, protocol: UDP}
            - {name: browsers, containerPort: 443}
            - {name: rtmps, containerPort: 1935}
            - {name: srt, containerPort: 9000, protocol: UDP}
          livenessProbe: {httpGet: {host: 127.0.0.1, port: 7390, path: /healthz}, periodSeconds: 5}
          readinessProbe: {httpGet: {host: 127.0.0.1, port: 7390, path: /readyz}, periodSeconds: 5}
          # No CPU limit: throttling would hold packets for tens of milliseconds.
          resources: {requests: {cpu: "2", memory: 1Gi}, limits: {memory: 4Gi}}
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            # The program's file grants it this one, to listen on port 443.
            capabilities: {drop: [ALL], add: [NET_BIND_SERVICE]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: secret, secret: {secretName: swarmcast-serve}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: swarmcast-serve
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: swarmcast, app.kubernetes.io/component: serve}
