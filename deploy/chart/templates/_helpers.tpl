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
