{{- if and .Values.found .Release.IsUpgrade }}
{{- fail "a cluster is founded only once: upgrade with --set found=false" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tideline.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.replicas }}
  ordinals: {start: 1}
  # All start together, since none is ready alone. An update still replaces one at a time, and waits until it is ready.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "tideline.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tideline.labels" . | nindent 8 }}
      {{- with .Values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      {{- with .Values.serviceAccount }}
      {{- if or .create .name }}
      serviceAccountName: {{ default $.Release.Name .name }}
      {{- end }}
      {{- end }}
      terminationGracePeriodSeconds: 15
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tideline.labels" . | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "tideline.labels" . | nindent 14 }}
      {{- if .Values.found }}
      initContainers:
        - name: found
          args: [found, --config, "/etc/tideline/node-$(NODE).toml"]
          {{- include "tideline.container" . | nindent 10 }}
      {{- end }}
      containers:
        - name: tideline
          args: [serve, --config, "/etc/tideline/node-$(NODE).toml"]
          {{- include "tideline.container" . | nindent 10 }}
          resources: {{- toYaml .Values.resources | nindent 12 }}
          ports:
            - {name: https, containerPort: 7160}
          # There is no liveness probe on readiness: without a majority none is ready, and restarts make that worse.
          readinessProbe:
            httpGet: {path: "/readyz?filled", port: https, scheme: HTTPS}
            periodSeconds: 2
      volumes:
        - name: config
          secret:
            secretName: {{ required "set secret to the Secret with the files that `tideline init` wrote" .Values.secret | quote }}
            defaultMode: 288 # 0440
        - name: mark
          {{- if .Values.memoryMarkHostPath }}
          hostPath: {path: {{ .Values.memoryMarkHostPath | quote }}, type: Directory}
          {{- else }}
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
          {{- end }}
  volumeClaimTemplates:
    {{- range $name, $volume := pick .Values "data" "anchor" }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $volume.size }}}}
    {{- end }}
