apiVersion: v2
name: chainps
description: The managers and servers of a chainps parameter server
version: 0.1.0
kubeVersion: ">=1.28.0-0" # For the label apps.kubernetes.io/pod-index.
