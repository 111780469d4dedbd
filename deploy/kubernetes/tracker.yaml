# One tracker on each labelled node. Give the origin each node's public name as --tracker NAME:7351.
#   kubectl create secret generic swarmcast-tracker --from-file=link=DATA/link
#   For a paid stream or a server of many matches, or to add nodes on air, put a key from `swarmcast tracker-key` in that secret too, and add --key=/secret/key to args.
#   kubectl label node NODE swarmcast/tracker=true
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: swarmcast-tracker
spec:
  selector:
    matchLabels: &labels {app.kubernetes.io/name: swarmcast, app.kubernetes.io/component: tracker}
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {swarmcast/tracker: "true"}
      # A Service would hide viewers' addresses, or spread one viewer's packets over several pods.
      hostNetwork: true
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      containers:
        - name: tracker
          image: swarmcast:slim
          args: [tracker, /secret/link, --cap=100Mbit, "--metrics=$(POD_IP):7391", --log-format=json]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: swarm, containerPort: 7351, protocol: UDP}
            - {name: browsers, containerPort: 7351}
            - {name: metrics, containerPort: 7391}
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
        - {name: secret, secret: {secretName: swarmcast-tracker}}
