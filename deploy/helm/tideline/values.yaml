# docs/install.md has the steps.

image: "" # Required: where you pushed the image that `make dist` built.
secret: "" # Required: a Secret with the node-N.* files, ca.crt, users.toml and haproxy.cfg that `tideline init` wrote.
extraFiles: [] # Other files of that Secret which every pod needs, such as the authority of a provider of tokens.
replicas: 5 # As many as `tideline init` was given.

# Founds a new cluster. Set it for `helm install` only, and turn it off straight after.
found: false

data: {size: 100Gi, storageClass: ""}
# The anchor notices a rolled-back data volume. Leave it out of every snapshot and backup of those.
anchor: {size: 1Gi, storageClass: ""}

# A tmpfs of the node, which anyone may write. The memory mark there outlives a pod, and not a reboot.
# If your policy forbids host paths, set it to "". Each new pod then counts as a reboot, which is safe, but waits if a voter is away.
memoryMarkHostPath: /dev/shm

resources:
  requests: {cpu: "4", memory: 2Gi}
  limits: {memory: 4Gi}
nodeSelector: {}
tolerations: []
podAnnotations: {}
env: [] # As in a container, such as {name: AWS_REGION, value: eu-west-1}.
envFrom: []

# The pods' account, as for a role that may use the archive's bucket. With a name and create: false, it is one that exists.
serviceAccount: {create: false, name: "", annotations: {}}

# A Service RELEASE-ID-listeners for each pod, if there are ports. Those are the ones that the [[listeners]] in the Secret's configs bind.
podServices:
  ports: [] # Such as {name: kafka, port: 9094}. With nodePortBase: 30100, replica 1 has the node port 30101.
  type: LoadBalancer
  annotations: {} # In these {id} stands for the replica's.

# For the Prometheus operator.
serviceMonitor:
  enabled: false
  loginSecret: "" # Required: a Secret with the keys username and password, of any user.
  interval: 15s
  labels: {}
  clusterDomain: cluster.local

# HAProxy for Kafka's clients, as the Service RELEASE-kafka. With it default clients leave a dead host in seconds, and not in 20 to 60.
# Give that name to `tideline init --balancer`. For a cluster that was made without, set replicas to 0.
balancer:
  replicas: 2
  image: haproxy:2.6-alpine
  firstPort: 9092
  resources:
    requests: {cpu: "1", memory: 256Mi}
  nodeSelector: {}
