apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tideline.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # No replica is ready until they have found each other.
  publishNotReadyAddresses: true
  selector: {{- include "tideline.labels" . | nindent 4 }}
  ports:
    - {name: native, port: 7100}
    - {name: peer, port: 7120}
    - {name: kafka, port: 7140}
    - {name: https, port: 7160}
