# docs/integrations.md has the steps. Install one release for each operator.

image:
  repository: splitkey # no registry has it: push the image of `make release` to your own
  tag: "" # default: the chart's appVersion
  pullPolicy: IfNotPresent
imagePullSecrets: []
# Splitkey's image has no shell. Each pod copies this image's /bin/busybox, which must be static, to run its start script.
shellImage: busybox:1.37.0-musl

operator:
  enabled: true
  # Required. A Secret whose key "password" unlocks the vault. Keep a copy of it apart from the backups.
  passwordSecret: ""

  # The operator record. A change is signed at the next start, but for the name, which is for good.
  name: "" # default: the release's name
  address: "" # required: the HOST:PORT at which peers reach the service below
  capacity: 100
  labels: {} # such as {provider: acme, region: eu}. An empty value removes a label
  chainSpec: "" # its fingerprint, if the network is not built in

  # config.yaml. It is kept in a Secret, since URLs may hold access keys. A change restarts the pod.
  config:
    beacon: [] # required
    execution: []
    log_format: json

  # The definitions of the pools to serve: --set-file operator.pools.NAME=definition.json
  # To stop serving one, remove it here, and run `splitkey serve --stop NAME` in the pod.
  pools: {}

  # With an empty volume, wait for a backup at /data/restore.vault, and make no new operator.
  restore: false

  service:
    type: LoadBalancer
    port: 7535 # TCP and UDP. With the type NodePort, also the port on the nodes
    annotations: {}

  volume:
    size: 10Gi
    storageClass: ""
    # This mode keeps a second pod from the volume, and needs a CSI driver. With ReadWriteOnce, the folder's lock does.
    accessMode: ReadWriteOncePod

  # Set no CPU limit: throttling delays duties. Unlocking the vault takes 256 MiB, and so does each backup.
  resources:
    requests: {cpu: "1", memory: 1Gi}
  podAnnotations: {prometheus.io/scrape: "true", prometheus.io/port: "9180"}
  nodeSelector: {}
  tolerations: []
  affinity: {}

# `splitkey pool serve`, with no key: the pool's page and metrics.
pool:
  enabled: false
  tokenSecret: "" # required: a Secret whose key "token" each request must give
  definition: "" # required: --set-file pool.definition=definition.json
  beacon: [] # required
  execution: []

  service:
    type: ClusterIP
    port: 9190
    annotations: {}

  volume:
    size: 10Gi
    storageClass: ""
    accessMode: ReadWriteOncePod

  resources:
    requests: {cpu: 250m, memory: 512Mi}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  affinity: {}
