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
        fsGroup: 7100
        # The default changes every file at each mount, which looks like a restore after a node's crash.
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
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
            limits: {memory: 32Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: 7102, scheme: HTTPS}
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
