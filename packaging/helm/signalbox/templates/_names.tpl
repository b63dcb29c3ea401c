{{- define "signalbox.name" -}}
{{- $name := contains "signalbox" .Release.Name | ternary .Release.Name (print .Release.Name "-signalbox") -}}
{{- if gt (len $name) 45 -}}
{{- fail "the release's name is too long for its pods' labels: use 35 characters at most" -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{/* This and the next two take a list of the root and a role. */}}
{{- define "signalbox.selector" -}}
app.kubernetes.io/name: signalbox
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end -}}

{{- define "signalbox.metadata" -}}
{{- $root := first . -}}
name: {{ include "signalbox.name" $root }}-{{ last . }}
namespace: {{ $root.Release.Namespace | quote }}
labels:
  {{- include "signalbox.selector" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ $root.Release.Service }}
{{- end -}}

{{/* What follows a pod's name and a dot. */}}
{{- define "signalbox.domain" -}}
{{- $root := first . -}}
{{ include "signalbox.name" $root }}-{{ last . }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end -}}

{{- define "signalbox.tlsSecret" -}}
{{- if eq .Values.tls.source "secret" -}}
{{ required "with tls.source=secret, name the Secret in tls.secret" .Values.tls.secret }}
{{- else if .Values.tls.secret -}}
{{ fail "tls.secret counts only with tls.source=secret" }}
{{- else -}}
{{ include "signalbox.name" . }}-tls
{{- end -}}
{{- end -}}
