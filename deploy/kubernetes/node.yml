# One node. `manifest` repeats this for each, and fills in the words between @ signs.
# A template cannot choose a secret or a zone by its pod's name, so each node has its own StatefulSet.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: @NODE@
  namespace: seats
  labels: {node: @NODE@}
spec:
  serviceName: braidstream
  replicas: 1
  # Otherwise one `kubectl apply` would restart all nodes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: braidstream, node: @NODE@}
  template:
    metadata:
      labels: {app: braidstream, node: @NODE@}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "@ZONE@"}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: braidstream}
      automountServiceAccountToken: false
      # SIGTERM makes the node hand over its actives first.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: "@IMAGE@"
          args: [node, --config, /etc/braidstream/config.toml]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # These are for admin commands that are run with `kubectl exec`.
            - name: BRAIDSTREAM_NODE
              value: $(POD_NAME).braidstream.seats.svc.cluster.local:7000
            - name: BRAIDSTREAM_CA
              value: /etc/braidstream/ca.pem
            - name: BRAIDSTREAM_PASSWORD_FILE
              value: /etc/braidstream/admin-password
          ports:
            - {name: client, containerPort: 7000}
            - {name: link, containerPort: 7200}
            - {name: control, containerPort: 7400}
            - {name: http, containerPort: 7600}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          # The cluster fails over by itself, so a restart is in no hurry.
          livenessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # The node sizes itself by the memory limit. A CPU limit would pause it.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/braidstream}
            - {name: boot-record, mountPath: /run/braidstream}
            - {name: files, mountPath: /etc/braidstream}
      volumes:
        - {name: boot-record, emptyDir: {medium: Memory}}
        - {name: files, secret: {secretName: @NODE@}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
