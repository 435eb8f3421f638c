# Three nodes in three zones. docs/containers.md makes the namespace and the secrets.
apiVersion: v1
kind: Service
metadata:
  name: braidstream
  namespace: seats
spec:
  clusterIP: None
  # No node is ready until it has found the others by their names.
  publishNotReadyAddresses: true
  selector: {app: braidstream}
  ports:
    - {name: client, port: 7000}
    - {name: link, port: 7200}
    - {name: control, port: 7400}
    - {name: http, port: 7600}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braidstream
  namespace: seats
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: braidstream}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: braidstream
  namespace: seats
spec:
  serviceName: braidstream
  replicas: 3
  # A lone node is never ready, so pods that started in turn would wait for the first for ever.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: braidstream}
  template:
    metadata:
      labels: {app: braidstream}
    spec:
      affinity:
        # With one pod in a zone, each node's rack is a zone, whatever the zones are called.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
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
          image: registry.example/braidstream:VERSION
          args: [node, --config, /etc/braidstream/$(POD_NAME)/config.toml]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # These are for admin commands that are run with `kubectl exec`.
            - name: BRAIDSTREAM_NODE
              value: $(POD_NAME).braidstream.seats.svc.cluster.local:7000
            - name: BRAIDSTREAM_CA
              value: /etc/braidstream/$(POD_NAME)/ca.pem
            - name: BRAIDSTREAM_PASSWORD_FILE
              value: /etc/braidstream/$(POD_NAME)/admin-password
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
            - {name: node0, mountPath: /etc/braidstream/braidstream-0}
            - {name: node1, mountPath: /etc/braidstream/braidstream-1}
            - {name: node2, mountPath: /etc/braidstream/braidstream-2}
      volumes:
        - name: boot-record
          emptyDir: {medium: Memory}
        # A template cannot choose a secret by the pod's name, so each pod has all three.
        - name: node0
          secret: {secretName: braidstream-0}
        - name: node1
          secret: {secretName: braidstream-1}
        - name: node2
          secret: {secretName: braidstream-2}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
