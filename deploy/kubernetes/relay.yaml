# One relay on each labelled node. Set --cap to what a node can really send.
#   swarmcast ticket --data DATA --relay --valid 2days > relay-link
#   kubectl create secret generic swarmcast-relay --from-file=link=relay-link
#   kubectl label node NODE swarmcast/relay=true
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: swarmcast-relay
spec:
  selector:
    matchLabels: &labels {app.kubernetes.io/name: swarmcast, app.kubernetes.io/component: relay}
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {swarmcast/relay: "true"}
      # A Service would hide viewers' addresses, or spread one viewer's packets over several pods.
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      containers:
        - name: relay
          image: swarmcast:slim
          args: [relay, /secret/link, --cap=1Gbit, "--metrics=$(POD_IP):7393", --log-format=json]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: swarm, containerPort: 7353, protocol: UDP}
            - {name: metrics, containerPort: 7393}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 5}
          # No CPU limit: throttling would hold packets for tens of milliseconds.
          resources: {requests: {cpu: "1", memory: 256Mi}, limits: {memory: 1Gi}}
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
      volumes:
        - {name: secret, secret: {secretName: swarmcast-relay}}
