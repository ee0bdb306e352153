{{- if gt (len .Release.Name) 44 }}
{{- fail (printf "the release name %q is longer than 44 characters, so Kubernetes could not label its pods" .Release.Name) }}
{{- end }}
{{- $managers := list }}
{{- $endpoints := list }}
{{- $peers := list }}
{{- range splitList " " (include "chainps.managerHosts" .) }}
{{- $managers = append $managers (printf "%s:7100" .) }}
{{- $endpoints = append $endpoints (printf "https://%s:7102" .) }}
{{- $peers = append $peers (printf "%s:7103" .) }}
{{- end }}
{{- $keys := dict "format_version" 1 "managers" $managers "etcd_endpoints" $endpoints "etcd_peers" $peers
  "etcd_ca_file" "etcd/etcd-ca.crt" "etcd_certificate_file" "etcd/etcd.crt" "etcd_key_file" "etcd/etcd.key"
  "servers" .Values.server.replicas "checkpoint_directory" "/data/checkpoints" }}
{{- if .Values.checkpointClaim }}
{{- $keys = mergeOverwrite $keys (dict "checkpoint_directory" "/checkpoints/periodic" "checkpoint_storage" "shared") }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "chainps.labels" . | nindent 4 }}
data:
  cluster.toml: |
    {{- /* These JSON values are valid TOML. toToml would write the integers of a values file as floats. */}}
    {{- range $key, $value := mergeOverwrite $keys .Values.cluster }}
    {{ $key }} = {{ toJson $value }}
    {{- end }}
---
# Gives each manager its host name. A pod needs its peers to become ready, so the names must resolve before that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "chainps.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "chainps.labels" . | nindent 4 }}
