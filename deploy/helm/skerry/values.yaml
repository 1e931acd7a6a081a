# See docs/containers.md.

# Required: the image built from the Dockerfile, as REPOSITORY:TAG.
image: ""
imagePullSecrets: []

# Required: s3://bucket/prefix.
store: ""

# Required: a Secret with the keys "secret" and "tokens".
credentialsSecret: ""

# A Secret with tls.crt, tls.key and ca.crt. The certificate must name *.RELEASE-nodes.NAMESPACE.svc,
# and the name by which clients reach the Service, such as RELEASE or RELEASE.NAMESPACE.svc.
tlsSecret: ""

# For every container: AWS_ACCESS_KEY_ID, AWS_ENDPOINT_URL, HTTPS_PROXY and so on.
env: []
envFrom: []
# For every pod, such as a ConfigMap with the file that AWS_CA_BUNDLE names.
volumes: []
volumeMounts: []
serviceAccountAnnotations: {}
podAnnotations: {}

# Options for skerry init, such as --partition-by=site. They count only at the first install.
initArgs: []

# Gives each node its machine's zone, through a ClusterRole that may get Nodes. Turn it off if machines have no zone label.
zones: true

# No two log nodes share a machine. Turn this off only for a trial.
separateLogMachines: true

podSecurityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}

# Each role also takes args, nodeSelector and tolerations. Its memory is its request and its limit,
# and these fit the default heaps. There is no limit on CPU, since a throttled node counts as slow.
log:
  replicas: 4
  cpu: 1
  memory: 1792Mi
  disk: 20Gi
  storageClass: ""
storage:
  replicas: 3
  cpu: 1
  memory: 2496Mi
  # Asked of the machine's own disk, for the default --cache and --spill.
  disk: 9Gi
controller:
  replicas: 2
  cpu: 250m
  memory: 1280Mi
gateway:
  replicas: 2
  cpu: 2
  memory: 3840Mi
  stopDelaySeconds: 10
