# Three nodes in three zones, and two gateways. docs/containers.md makes the namespace and the secrets.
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
  minAvailable: 2
  selector:
    matchLabels: {app: braidstream}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway
  namespace: seats
spec:
  selector: {app: braidstream-gateway}
  ports:
    - {name: client, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
  namespace: seats
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: braidstream-gateway}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
  namespace: seats
spec:
  replicas: 2
  selector:
    matchLabels: {app: braidstream-gateway}
  template:
    metadata:
      labels: {app: braidstream-gateway}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: braidstream-gateway}
      automountServiceAccountToken: false
      # SIGTERM makes it answer all that it has started, which can take 20 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: registry.example/braidstream:VERSION
          workingDir: /etc/braidstream
          args:
            - gateway
            - --node=node0-0.braidstream.seats.svc.cluster.local:7000,node1-0.braidstream.seats.svc.cluster.local:7000,node2-0.braidstream.seats.svc.cluster.local:7000
            - --password-file=admin-password
            - --ca=ca.pem
            - --listen=[::]:6379
            - --http=[::]:6979
            - --tls-cert=node.pem
            - --tls-key=node.key
            - --threads=2
          ports:
            - {name: client, containerPort: 6379}
            - {name: http, containerPort: 6979}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/braidstream}
      volumes:
        - {name: files, secret: {secretName: gateway}}
---
# A template cannot choose a secret by its pod's name. So each node has a StatefulSet of its own,
# and no pod has another's key.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node0, namespace: seats}
    spec:
      serviceName: braidstream
      replicas: 1
      # Otherwise one `kubectl apply` would restart all three nodes at once.
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: braidstream, node: node0}
      template:
        metadata:
          labels: {app: braidstream, node: node0}
        spec:
          affinity: &affinity
            # With one pod in a zone, each node's rack is a zone, whatever the zones are called.
            podAntiAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - topologyKey: topology.kubernetes.io/zone
                  labelSelector:
                    matchLabels: {app: braidstream}
          automountServiceAccountToken: false
          # SIGTERM makes the node hand over its actives first.
          terminationGracePeriodSeconds: &grace 60
          securityContext: &user
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          containers: &containers
            - name: node
              image: registry.example/braidstream:VERSION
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
            - {name: files, secret: {secretName: node0}}
      volumeClaimTemplates: &claims
        - metadata:
            name: data
          spec:
            accessModes: [ReadWriteOnce]
            resources:
              requests: {storage: 100Gi}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node1, namespace: seats}
    spec:
      serviceName: braidstream
      replicas: 1
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: braidstream, node: node1}
      template:
        metadata:
          labels: {app: braidstream, node: node1}
        spec:
          affinity: *affinity
          automountServiceAccountToken: false
          terminationGracePeriodSeconds: *grace
          securityContext: *user
          containers: *containers
          volumes:
            - {name: boot-record, emptyDir: {medium: Memory}}
            - {name: files, secret: {secretName: node1}}
      volumeClaimTemplates: *claims

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: node2, namespace: seats}
    spec:
      serviceName: braidstream
      replicas: 1
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: braidstream, node: node2}
      template:
        metadata:
          labels: {app: braidstream, node: node2}
        spec:
          affinity: *affinity
          automountServiceAccountToken: false
          terminationGracePeriodSeconds: *grace
          securityContext: *user
          containers: *containers
          volumes:
            - {name: boot-record, emptyDir: {medium: Memory}}
            - {name: files, secret: {secretName: node2}}
      volumeClaimTemplates: *claims
