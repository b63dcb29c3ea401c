{{- $labels := .Values.monitoring.labels -}}
{{- if .Values.monitoring.podMonitor }}
{{- range $role := list "store" "server" }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "signalbox.metadata" (list $ $role) | nindent 2 }}
    {{- with $labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels:
      {{- include "signalbox.selector" (list $ $role) | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      interval: 15s
      # The alerts and the dashboard go by these labels.
      relabelings:
        - {action: replace, targetLabel: job, replacement: signalbox-{{ $role }}}
        - {action: replace, targetLabel: cluster, replacement: "{{ $.Release.Namespace }}/{{ include "signalbox.name" $ }}"}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
{{- end }}
{{- if .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "signalbox.metadata" (list . "alerts") | nindent 2 }}
    {{- with $labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
    {{- if and .Values.monitoring.podMonitor .Values.server.replicas }}
    # A pod without an address is no target, so only the chart knows that there should be some.
    - name: signalbox-pods
      rules:
        - alert: SignalboxNoServerAnswers
          expr: absent(up{cluster="{{ .Release.Namespace }}/{{ include "signalbox.name" . }}"})
          for: 1m
          labels: {severity: critical}
          annotations:
            summary: "No pod of {{ .Release.Namespace }}/{{ include "signalbox.name" . }} runs."
            description: "'kubectl describe pod' tells why they are not scheduled."
    {{- end }}
{{- end }}
{{- if .Values.monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "signalbox.metadata" (list . "dashboard") | nindent 2 }}
    grafana_dashboard: "1"
data:
  signalbox.json: {{ .Files.Get "files/grafana-dashboard.json" | toJson }}
{{- end }}
