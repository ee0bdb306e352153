# An image that was built from deploy/Containerfile. Required.
image: ""
imagePullSecrets: []

# "node" or "zone": what the replicas of a range, and the three managers, avoid sharing. With "zone", Kubernetes must copy the
# node's zone label to its pods, as it does from version 1.35.
failureDomain: node

# Keys of cluster.toml, such as durability or checkpoint_interval_s. A change restarts all pods, one of each role at a time.
cluster: {}

# The chart generates the Secrets RELEASE and RELEASE-etcd once, and reads them back at each upgrade. "helm template" cannot
# read them, so with a tool that uses it, set this to false and create them from the output of "chainps init".
createSecrets: true

# An existing ReadWriteMany claim for the checkpoints. Without one, each server writes them to its own volume.
checkpointClaim: ""

# "helm upgrade" refuses to restart a manager while another is down, because no failure is repaired meanwhile. This overrides it.
forceManagerUpdate: false

server:
  replicas: 6
  # A request only. A limit would pause the process for up to 100 ms at a time, which is the failure timeout.
  cpu: 2
  threads: 2
  # The request and the limit. The rows may use 80% of it.
  memory: 8Gi
  # The volume bounds the rows too: each byte needs 4.5 bytes, or 8 with disk durability.
  storage: 32Gi
  storageClass: ""
  # The seconds in which a server moves its replicas to other servers, or else saves them to its volume. If three nodes
  # or zones can shut down together, as spot machines do, set at most the time that the kubelet then grants to pods.
  gracePeriodSeconds: 300
  # The evictions that may be in progress. With node-local volumes an evicted pod waits for its node, so "kubectl drain" needs
  # this to be the number of servers on a node.
  maxUnavailable: 1
  # Variables such as CHAINPS_SERVER_DISK_LIMIT set any other option.
  env: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""
  serviceAccountName: ""

manager:
  cpu: 1
  memory: 2Gi
  storage: 4Gi
  storageClass: ""
  env: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""
  serviceAccountName: ""

clusterDomain: cluster.local
