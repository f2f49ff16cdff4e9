{{- if and .Values.serviceMonitor .Values.serviceMonitor.enabled }}
{{- $login := required "set serviceMonitor.loginSecret to a Secret with the username and password of any user" .Values.serviceMonitor.loginSecret }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "tideline.labels" . | nindent 4 }}
    {{- with .Values.serviceMonitor.labels }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
spec:
  selector:
    matchLabels: {{- include "tideline.labels" . | nindent 6 }}
  endpoints:
    - port: https
      scheme: https
      interval: {{ .Values.serviceMonitor.interval }}
      basicAuth:
        username: {name: {{ quote $login }}, key: username}
        password: {name: {{ quote $login }}, key: password}
      tlsConfig:
        ca: {secret: {name: {{ quote .Values.secret }}, key: ca.crt}}
      relabelings:
        # A replica's certificate has its name, and not its pod's address.
        - sourceLabels: [__meta_kubernetes_pod_name]
          targetLabel: __address__
          replacement: "${1}.{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.serviceMonitor.clusterDomain }}:7160"
        - {targetLabel: job, replacement: "tideline-{{ .Release.Namespace }}-{{ .Release.Name }}"}
{{- end }}
