{{/* The labels that select the pods of a release. Takes the root context. */}}
{{- define "chainps.labels" -}}
app.kubernetes.io/name: chainps
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The labels that select the pods of a role. Takes a dictionary with the keys "root" and "role". */}}
{{- define "chainps.roleLabels" -}}
{{ include "chainps.labels" .root }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The managers' host names, separated by spaces. Takes the root context. */}}
{{- define "chainps.managerHosts" -}}
{{- $hosts := list }}
{{- range until 3 }}
{{- $hosts = append $hosts (printf "%s-manager-%d.%s.%s.svc.%s" $.Release.Name . $.Release.Name $.Release.Namespace $.Values.clusterDomain) }}
{{- end }}
{{- join " " $hosts }}
{{- end }}

{{/* A hash of all that the managers' pods depend on. Takes the root context. */}}
{{- define "chainps.managerChecksum" -}}
{{- list .Chart.Version (omit .Values "server" "forceManagerUpdate") | toJson | sha256sum }}
{{- end }}

{{/*
Fails if an update would end etcd's quorum. Takes the root context. Kubernetes restarts the last manager first, whatever the state of
the others and the disruption budget.
*/}}
{{- define "chainps.checkManagerUpdate" -}}
{{- $name := printf "%s-manager" .Release.Name }}
{{- $checksum := include "chainps.managerChecksum" . }}
{{- $current := lookup "apps/v1" "StatefulSet" .Release.Namespace $name | dig "metadata" "annotations" "checksum/pods" "" }}
{{- if and .Release.IsUpgrade (ne $current $checksum) (not .Values.forceManagerUpdate) }}
{{- $unready := list }}
{{- range $index := until 3 }}
{{- $isReady := false }}
{{- range lookup "v1" "Pod" $.Release.Namespace (printf "%s-%d" $name $index) | dig "status" "conditions" list }}
{{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) }}
{{- end }}
{{- if not $isReady }}{{ $unready = append $unready $index }}{{ end }}
{{- end }}
{{- if and (eq (len $unready) 1) (not (has 2 $unready)) }}
{{- fail (printf "%s-%d is not ready, so etcd would have no quorum while %s-2 restarts. Wait for it, or pass --set forceManagerUpdate=true" $name (first $unready) $name) }}
{{- end }}
{{- end }}
{{- end }}
