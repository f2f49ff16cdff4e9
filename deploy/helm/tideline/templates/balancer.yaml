{{- if and .Values.balancer .Values.balancer.replicas }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-kafka
  labels: {{- include "tideline.balancerLabels" . | nindent 4 }}
spec:
  selector: {{- include "tideline.balancerLabels" . | nindent 4 }}
  ports:
    {{- range $number := until (int .Values.replicas) }}
    - {name: replica-{{ add1 $number }}, port: {{ add $.Values.balancer.firstPort $number }}}
    {{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-kafka
  labels: {{- include "tideline.balancerLabels" . | nindent 4 }}
spec:
  replicas: {{ .Values.balancer.replicas }}
  selector:
    matchLabels: {{- include "tideline.balancerLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tideline.balancerLabels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{- toYaml .Values.balancer.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      # A balancer on a replica's host would fall silent with it.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {app.kubernetes.io/instance: {{ quote .Release.Name }}}
      containers:
        - name: haproxy
          image: {{ quote .Values.balancer.image }}
          env:
            - {name: TIDELINE_FOLLOW_DNS, value: "1"}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources: {{- toYaml .Values.balancer.resources | nindent 12 }}
          volumeMounts:
            - {name: balancer, mountPath: /usr/local/etc/haproxy, readOnly: true}
      volumes:
        - name: balancer
          secret:
            secretName: {{ quote .Values.secret }}
            items: [{key: haproxy.cfg, path: haproxy.cfg}]
{{- end }}
