apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "signalbox.metadata" (list . "config") | nindent 2 }}
data:
  signalbox.properties: |
    {{- include "signalbox.properties" . | trim | nindent 4 }}
