# Format with the hosts cinnabar-1.cinnabar to cinnabar-5.cinnabar, and copy the content of replica-N to the volume
# data-cinnabar-N. See "Containers" in docs/operations.md.
apiVersion: v1
kind: Service
metadata:
  name: cinnabar
spec:
  clusterIP: None
  # Replicas become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {app: cinnabar}
---
# A drain takes one replica at a time, which leaves room for one more failure.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cinnabar
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cinnabar}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cinnabar
spec:
  serviceName: cinnabar
  replicas: 5
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: cinnabar}
  template:
    metadata:
      labels: {app: cinnabar}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 7100
        seccompProfile: {type: RuntimeDefault}
        fsGroup: 7100
        # The default changes every file at each mount, which looks like a restore after a node's crash.
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: cinnabar}
      # 2+2+1, so that no zone holds a majority.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: cinnabar}
      containers:
        - name: replica
          image: cinnabar
          env:
            - {name: CINNABAR_LISTEN_ADDRESS, value: 0.0.0.0}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          resources:
            requests: {cpu: 8}
            limits: {memory: 32Gi}
          # The first start on a copied volume verifies the whole checkpoint before it opens the port.
          startupProbe:
            httpGet: {path: /livez, port: 7102, scheme: HTTPS}
            periodSeconds: 1
            timeoutSeconds: 6
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: 7102, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7102, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/cinnabar}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
