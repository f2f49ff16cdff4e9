{{- define "tideline.labels" -}}
app.kubernetes.io/name: tideline
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "tideline.container" -}}
image: {{ required "set image to where you pushed Tideline's" .Values.image | quote }}
env:
  - name: NODE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/tideline, readOnly: true}
  - {name: data, mountPath: /var/lib/tideline}
  - {name: anchor, mountPath: /var/lib/tideline-anchor}
  - {name: mark, mountPath: /run/tideline}
{{- end }}
