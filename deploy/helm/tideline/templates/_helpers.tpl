{{- define "tideline.labels" -}}
app.kubernetes.io/name: tideline
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "tideline.balancerLabels" -}}
app.kubernetes.io/name: tideline-balancer
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "tideline.container" -}}
image: {{ required "set image to where you pushed Tideline's" .Values.image | quote }}
env:
  - name: NODE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
  {{- with .Values.env }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- with .Values.envFrom }}
envFrom: {{- toYaml . | nindent 2 }}
{{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  {{- /* A pod sees only its own key. A mountPath cannot name the pod's number, so its files appear under every number. */}}
  {{- range $number := until (int .Values.replicas) }}
  {{- range list "toml" "crt" "key" }}
  - {name: config, mountPath: /etc/tideline/node-{{ add1 $number }}.{{ . }}, subPathExpr: "node-$(NODE).{{ . }}", readOnly: true}
  {{- end }}
  {{- end }}
  {{- range concat (list "ca.crt" "users.toml") (default list .Values.extraFiles) }}
  - {name: config, mountPath: {{ print "/etc/tideline/" . | quote }}, subPath: {{ quote . }}, readOnly: true}
  {{- end }}
  - {name: data, mountPath: /var/lib/tideline}
  - {name: anchor, mountPath: /var/lib/tideline-anchor}
  - {name: mark, mountPath: /run/tideline}
{{- end }}
