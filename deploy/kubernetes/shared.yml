# What the nodes share, and two gateways. `manifest` fills in the words between @ signs.
apiVersion: v1
kind: Namespace
metadata:
  name: seats
---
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
  # maxUnavailable would not count a node whose pod has been deleted and not yet made again.
  minAvailable: @ALL_BUT_ONE@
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
          image: "@IMAGE@"
          workingDir: /etc/braidstream
          args:
            - gateway
            - --node=@SEEDS@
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
