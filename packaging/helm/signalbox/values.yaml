# docs/operate/kubernetes.md is the guide.

image:
  # Required. Build it from the release's Containerfile, and push it to your registry.
  repository: ""
  # Empty means the chart's version.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterDomain: cluster.local

# Settings for every node, such as session.max-timeout: 60s. A change restarts the pods in turn.
settings: {}

store:
  # At least as many as copies, each on its own machine. Change it to grow or shrink the store.
  # 0 stops the store, and keeps its volumes.
  replicas: 3
  # 3 or 5, for a new store. Later, first run 'signalbox copies' or 'signalbox voters'.
  copies: 3
  voters: 3
  # Kubernetes refuses a later change of these. The guide says how to enlarge the volumes.
  volume:
    size: 50Gi
    # Empty means the default class. Every commit waits for a sync, so choose a quick one.
    storageClass: ""
  # A node takes 80% of its memory limit for its data and heap. A limit on CPU would stall commits.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  # A pod that is to stop serves on until the store can do without it, but no longer than this.
  maxHoldSeconds: 604800
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}

server:
  replicas: 3
  # A server's heap is at most 40% of its memory limit.
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  # One address that never changes. The guide says why clients get the pods' names too.
  service:
    type: ClusterIP
    annotations: {}
  # A Secret with tls.crt, tls.key and ca.crt. With it, clients must use TLS.
  # The certificate must have the names in their connect string.
  tlsSecret: ""
  # A Secret whose files appear in /etc/signalbox/auth. One must be jaas.conf.
  authSecret: ""
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}

zones:
  # The label of a machine that names its zone. Reading it takes a ClusterRole. Empty means no zones.
  label: topology.kubernetes.io/zone
  # With true, a store pod waits sooner than make the zones uneven. Machines then need the label.
  strict: false

# The certificate with which the nodes prove themselves to each other.
tls:
  # helm: the first install makes one for ten years, and later ones keep it. That needs a real
  #   'helm install', so with Argo CD or 'helm template' choose another.
  # cert-manager: it makes an authority for this cluster alone, and renews the certificate.
  # secret: your own, named below, with tls.crt, tls.key and ca.crt.
  source: helm
  secret: ""

monitoring:
  # Each of these two needs the Prometheus Operator.
  podMonitor: false
  alerts: false
  # A ConfigMap for Grafana's sidecar.
  dashboard: false
  # The labels by which your Prometheus selects those.
  labels: {}

backup:
  # Such as s3://bucket/signalbox/. Empty means no backups.
  url: ""
  schedule: "17 */6 * * *"
  keep: 28
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and perhaps AWS_REGION and
  # AWS_ENDPOINT_URL. Or give the service account a role by an annotation.
  credentialsSecret: ""
  serviceAccountAnnotations: {}
  # Twice the size of a backup.
  scratchSize: 20Gi
  deadlineSeconds: 7200
  resources:
    requests: {cpu: 1, memory: 2Gi}
    limits: {memory: 2Gi}

podSecurityContext:
  runAsNonRoot: true
  runAsUser: 2181
  runAsGroup: 2181
  fsGroup: 2181
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
