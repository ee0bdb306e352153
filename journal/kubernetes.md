# The Helm chart

## Problem

An independent, model-run study deployed 0.3.0 on Kubernetes with hand-written manifests. A rollout of the managers followed by a crash stalled training, a
scale-down left uneven shares and lost a checkpoint, every periodic checkpoint failed beside a read-only cluster file, and three replicas could share a machine.
The servers and managers have since been fixed. The chart has to choose the settings that use those fixes.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| Credentials | A hook Job that runs `chainps init` | Rejected: it needs a role that writes Secrets, and an API client in the image |
| | Helm generates them, and reads them back at each upgrade | Chosen. `helm template` cannot read them back, so the Secrets are immutable: applying its output fails instead of splitting the cluster |
| Servers' addresses | Host names | Rejected: the study measured 35 s per restart, against 5 s |
| | Pod addresses, with the pod's name as `--name` | Chosen |
| Managers' addresses | A cluster IP for each | Not built: it needs kube-proxy, which the test cluster lacks |
| | Host names | Chosen. `/ready` waits until the other managers reach the new address, so the 30 s of the DNS cache only slow a rollout |
| The zone of a pod | An init container that reads its node | Rejected: it needs a cluster-wide role |
| | The label that Kubernetes copies to the pod | Chosen. Without it the variable is empty, and the server refuses to start instead of choosing another domain |
| Spreading | Anti-affinity | Rejected: it allows only one server per node, and no cluster of one node |
| | Spread constraints | Chosen. Servers ignore tainted nodes, or a control-plane node would cap every other node at one server. Managers count them, so that a drain puts no two in one domain |
| CPU | A limit | Rejected: the study measured pauses of 89 ms, near the failure timeout. The schema has no key for one |
| Draining a node with local volumes | A budget that follows the cluster's health | Not possible without an operator: a budget counts pods, and the evicted one stays pending |
| | `server.maxUnavailable` | Chosen. Each server drains before it exits, so several may leave together |

## Measurements

One run of `tests/cluster/kubernetes_checks.py`, three tests at a time, on 26 cores with a load average of 50 to 140 from other work. Two workers pushed and checked 512 rows
every 20 ms beside a model of 64 MiB. No push was lost or repeated.

| Events | Slowest push and pull |
|---|---|
| A rolling update of everything, then a crash | 0.64 s |
| Scaling from 6 to 9 and back, then `gather` | 1.24 s |
| A deleted pod, then a node that loses power and returns | 0.39 s |
| A drain with network volumes, and with local ones | 0.29 s, 0.31 s |
| A zone of two nodes loses power | 0.46 s |

A later run of the first test rolled from protocol version 4 to 5 and finalized it, with 0.78 s. A second run of the scaling test had 0.20 s.

The study's own script passes both of its cases, a rollout of the managers before a crash and a scale-down to 32 replicas on each server.
