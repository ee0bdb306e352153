#!/bin/bash
# Process 1 of a node of kubernetes_cluster.py, in new mount, PID and cgroup namespaces. It runs containerd and kubelet
# so that they can change no file or kernel setting of the machine.
# Usage: kubernetes_node.sh CONFIGURATION_DIRECTORY CGROUP_CONTROLLERS KUBELET_ARGUMENT...
set -euo pipefail
configuration_directory=$1 controllers=$2
shift 2

mount -t sysfs -o ro sysfs /sys
mount -t tmpfs tmpfs /sys/fs/cgroup
for controller in $controllers; do
  mkdir "/sys/fs/cgroup/${controller#name=}"
  mount -t cgroup -o "${controller/#name=/none,name=}" cgroup "/sys/fs/cgroup/${controller#name=}"
done
mount --bind /proc/sys /proc/sys
mount --bind /proc/sys/net /proc/sys/net
mount -o remount,bind,ro /proc/sys
mkdir -p lib log
mount --bind lib /var/lib
mount --bind log /var/log
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /opt
# kubelet requires these machine-wide values, so it reads them from private files.
for setting in vm/overcommit_memory=1 kernel/panic=10 kernel/panic_on_oops=1; do
  file=$(mktemp -p /run)
  echo "${setting#*=}" >"$file"
  mount --bind "$file" "/proc/sys/${setting%=*}"
done
mount --make-rshared / # These are new peer groups, because unshare has made every mount private.

containerd --config "$configuration_directory/containerd.toml" &
for image in "$configuration_directory"/*.tar; do
  ctr --connect-timeout 60s --namespace k8s.io images import "$image"
done
kubelet --config "$configuration_directory/kubelet.json" --kubeconfig "$configuration_directory/kubeconfig" "$@" &
wait
