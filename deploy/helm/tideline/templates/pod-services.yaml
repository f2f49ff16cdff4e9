{{- with .Values.podServices }}
{{- if .ports }}
{{- range $number := until (int $.Values.replicas) }}
{{- $id := toString (add1 $number) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $id }}-listeners
  labels:
    app.kubernetes.io/name: tideline-listeners
    app.kubernetes.io/instance: {{ $.Release.Name }}
  annotations: {{- toYaml $.Values.podServices.annotations | replace "{id}" $id | nindent 4 }}
spec:
  type: {{ $.Values.podServices.type }}
  {{- if ne $.Values.podServices.type "ClusterIP" }}
  # So that the audit trail has the client's own address.
  externalTrafficPolicy: Local
  {{- end }}
  # A client asks one replica by name, and must hear from that one that it is not ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "tideline.labels" $ | nindent 4 }}
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $id }}
  ports:
    {{- range $.Values.podServices.ports }}
    - name: {{ required "each of podServices.ports needs a name" .name }}
      port: {{ required "each of podServices.ports needs a port" .port }}
      {{- with .nodePortBase }}
      nodePort: {{ add . $id }}
      {{- end }}
    {{- end }}
{{- end }}
{{- end }}
{{- end }}
