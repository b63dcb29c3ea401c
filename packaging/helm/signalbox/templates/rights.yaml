{{- $name := include "signalbox.name" . -}}
# What a store pod's preStop hook needs.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  {{- include "signalbox.metadata" (list . "store") | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [namespaces], resourceNames: [{{ quote .Release.Namespace }}], verbs: [get]}
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ $name }}-store], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [{{ $name }}-store-turn], verbs: [get, patch]}
  - apiGroups: [""]
    resources: [pods]
    verbs: [get]
    # Every name that a store's pod can have, since pods outlast the replicas that are asked for.
    resourceNames: [{{ range until 96 }}{{ if . }}, {{ end }}{{ $name }}-store-{{ . }}{{ end }}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  {{- include "signalbox.metadata" (list . "store") | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-store}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-store, namespace: {{ quote .Release.Namespace }}}
{{- if .Values.zones.label }}
{{- $zones := printf "%s:%s:zones" .Release.Namespace $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ quote $zones }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ quote $zones }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $zones }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-store, namespace: {{ quote .Release.Namespace }}}
  - {kind: ServiceAccount, name: {{ $name }}-server, namespace: {{ quote .Release.Namespace }}}
{{- end }}
