{{- if .Values.createSecrets }}
{{- $hosts := list }}
{{- range splitList " " (include "chainps.managerHosts" .) }}
{{- $hosts = append $hosts . }}
{{- end }}
{{- $authority := genCA "chainps certificate authority" 36500 }}
{{- $certificate := genSignedCert "chainps" nil $hosts 36500 $authority }}
{{- $secrets := dict
  .Release.Name (dict "cluster.secret" (randBytes 32 | sha256sum | b64enc))
  (printf "%s-etcd" .Release.Name)
  (dict "etcd-ca.crt" (b64enc $authority.Cert) "etcd.crt" (b64enc $certificate.Cert) "etcd.key" (b64enc $certificate.Key)) }}
{{- range $name, $newData := $secrets }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  labels: {{- include "chainps.labels" $ | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep # Like the volumes, so that running workers can use a release that is installed again.
# New credentials would split a running cluster. If the lookup cannot see the Secret, the update fails instead.
immutable: true
data: {{- (lookup "v1" "Secret" $.Release.Namespace $name).data | default $newData | toYaml | nindent 2 }}
{{- end }}
{{- end }}
