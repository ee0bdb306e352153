{{- range $role := list "manager" "server" }}
{{- $isServer := eq $role "server" }}
{{- $values := get $.Values $role }}
{{- $labels := include "chainps.roleLabels" (dict "root" $ "role" $role) }}
{{- $usesZones := eq $.Values.failureDomain "zone" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
  {{- if not $isServer }}
  annotations:
    checksum/pods: {{ include "chainps.managerChecksum" $ | quote }}
  {{- include "chainps.checkManagerUpdate" $ }}
  {{- end }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ ternary $values.replicas 3 $isServer | int }}
  podManagementPolicy: Parallel # No pod is ready without its peers. An update still replaces one pod at a time.
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        {{- /* It omits server.replicas, so that scaling restarts nothing. */}}
        checksum/cluster: {{ list $.Values.cluster $.Values.checkpointClaim | toJson | sha256sum | quote }}
        {{- with $values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- /* A manager delays its exit by up to 20 s while another etcd member joins. */}}
      terminationGracePeriodSeconds: {{ ternary $values.gracePeriodSeconds 30 $isServer | int }}
      automountServiceAccountToken: false
      enableServiceLinks: false # A Service named chainps-server would define CHAINPS_SERVER_* variables.
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      {{- with $values.priorityClassName }}
      priorityClassName: {{ quote . }}
      {{- end }}
      {{- with $values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: {{ ternary "topology.kubernetes.io/zone" "kubernetes.io/hostname" $usesZones }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          {{- /* A manager waits for a cordoned domain, because two in one domain would be a single point of failure. */}}
          nodeTaintsPolicy: {{ ternary "Honor" "Ignore" $isServer }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- if $usesZones }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      containers:
        - name: {{ $role }}
          image: {{ required "the value \"image\" is required" $.Values.image | quote }}
          args: [{{ $role }}]
          env:
            - {name: CHAINPS_CLUSTER, value: /etc/chainps/cluster.toml}
            {{- if $isServer }}
            - {name: CHAINPS_SERVER_DATA_DIR, value: /data/server}
            - {name: CHAINPS_SERVER_METRICS_PORT, value: "7111"}
            - {name: CHAINPS_SERVER_THREADS, value: "{{ int $values.threads }}"}
            - {name: CHAINPS_SERVER_GRACE_PERIOD, value: "{{ int $values.gracePeriodSeconds }}"}
            - {name: CHAINPS_SERVER_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- /* Under a host name, a new pod is unreachable until DNS caches expire. IPv6 needs the brackets. */}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CHAINPS_SERVER_ADVERTISE, value: "[$(POD_IP)]"}
            - name: CHAINPS_SERVER_FAILURE_DOMAIN
              valueFrom:
                fieldRef:
                  fieldPath: {{ ternary "metadata.labels['topology.kubernetes.io/zone']" "spec.nodeName" $usesZones }}
            {{- else }}
            - {name: CHAINPS_MANAGER_DATA_DIR, value: /data/etcd}
            - name: CHAINPS_MANAGER_INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            {{- end }}
            {{- with $values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - {name: chainps, containerPort: {{ ternary 7110 7100 $isServer }}}
            - {name: metrics, containerPort: {{ ternary 7111 7101 $isServer }}}
          resources:
            requests: {cpu: {{ quote $values.cpu }}, memory: {{ quote $values.memory }}}
            limits: {memory: {{ quote $values.memory }}}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 1
            timeoutSeconds: 3
          {{- /* The managers replace a stalled node within a second. This probe only returns its capacity, so it is slow. */}}
          livenessProbe:
            httpGet: {path: /live, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - {name: configuration, mountPath: /etc/chainps}
            - {name: data, mountPath: /data}
            {{- if $.Values.checkpointClaim }}
            - {name: checkpoints, mountPath: /checkpoints}
            {{- end }}
      volumes:
        - name: configuration
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}}
              - secret: {name: {{ $.Release.Name }}}
              {{- if not $isServer }}
              - secret:
                  name: {{ $.Release.Name }}-etcd
                  items:
                    {{- range list "etcd-ca.crt" "etcd.crt" "etcd.key" }}
                    - {key: {{ . }}, path: etcd/{{ . }}}
                    {{- end }}
              {{- end }}
        {{- with $.Values.checkpointClaim }}
        - name: checkpoints
          persistentVolumeClaim: {claimName: {{ quote . }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.storage }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: {{ ternary $values.maxUnavailable 1 $isServer | int }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
