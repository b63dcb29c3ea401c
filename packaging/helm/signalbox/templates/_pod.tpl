{{/* What every pod has. */}}
{{- define "signalbox.pod" -}}
enableServiceLinks: false
securityContext:
  {{- toYaml .Values.podSecurityContext | nindent 2 }}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end -}}

{{- define "signalbox.container" -}}
{{- $repository := required "set image.repository to the image that you built from the release's Containerfile" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{- define "signalbox.volumes" -}}
- name: config
  configMap: {name: {{ include "signalbox.name" . }}-config}
- name: tls
  secret: {secretName: {{ include "signalbox.tlsSecret" . | quote }}, defaultMode: 0440}
- name: tmp
  emptyDir: {}
{{- end -}}

{{- define "signalbox.mounts" -}}
- {name: config, mountPath: /etc/signalbox/config, readOnly: true}
- {name: tls, mountPath: /etc/signalbox/cluster, readOnly: true}
- {name: tmp, mountPath: /tmp}
{{- end -}}

{{/* The rest take a list of the root and a role. This is the start of a node's StatefulSet. */}}
{{- define "signalbox.set" -}}
{{- $root := first . -}}
serviceName: {{ include "signalbox.name" $root }}-{{ last . }}
replicas: {{ (get $root.Values (last .)).replicas }}
# No pod may wait for another to be ready: a store's nodes get ready only together.
podManagementPolicy: Parallel
updateStrategy:
  type: RollingUpdate
  rollingUpdate: {partition: 0}
# A new address takes a minute to pass the caches of the name server and of a Java client. So in
# an update the last server stops that long after the first is back.
minReadySeconds: {{ eq (last .) "server" | ternary (div 60 (max 1 (sub $root.Values.server.replicas 1))) 5 | max 5 }}
selector:
  matchLabels:
    {{- include "signalbox.selector" . | nindent 4 }}
{{- end -}}

{{- define "signalbox.nodeMetadata" -}}
{{- $root := first . -}}
labels:
  {{- include "signalbox.selector" . | nindent 2 }}
annotations:
  signalbox.io/settings: {{ include "signalbox.properties" $root | sha256sum | quote }}
  {{- with (get $root.Values (last .)).podAnnotations }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end -}}

{{- define "signalbox.nodePod" -}}
{{- $root := first . -}}
{{- $role := last . -}}
{{- $values := get $root.Values $role -}}
{{ include "signalbox.pod" $root }}
serviceAccountName: {{ include "signalbox.name" $root }}-{{ $role }}
# As process 1, a node that is still starting would not hear SIGTERM.
shareProcessNamespace: true
{{- with $values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
topologySpreadConstraints:
  {{- range compact (list $root.Values.zones.label "kubernetes.io/hostname") | uniq }}
  - topologyKey: {{ quote . }}
    maxSkew: 1
    whenUnsatisfiable: {{ and (eq $role "store") $root.Values.zones.strict (eq . $root.Values.zones.label) | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector:
      matchLabels:
        {{- include "signalbox.selector" $ | nindent 8 }}
  {{- end }}
{{- with $root.Values.zones.label }}
initContainers:
  - name: zone
    {{- include "signalbox.container" $root | nindent 4 }}
    command: [bash, -c, 'signalbox pod zone --node="$NODE_NAME" --label="$ZONE_LABEL" >/tmp/zone']
    env:
      - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      - {name: ZONE_LABEL, value: {{ quote . }}}
    resources: {{ toJson $values.resources }}
    volumeMounts:
      - {name: tmp, mountPath: /tmp}
{{- end }}
{{- end -}}

{{- define "signalbox.nodeContainer" -}}
{{- $root := first . -}}
{{- $values := get $root.Values (last .) -}}
name: {{ last . }}
{{ include "signalbox.container" $root }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
  - {name: POD_HOST, value: "$(POD_NAME).{{ include "signalbox.domain" . }}"}
  - {name: SIGNALBOX_JAVA_OPTS, value: {{ quote $values.javaOptions }}}
resources: {{ toJson $values.resources }}
# A node answers /live while it catches up, however long that takes.
startupProbe:
  httpGet: {path: /live, port: http}
  periodSeconds: 2
  timeoutSeconds: 6
  failureThreshold: 150
  terminationGracePeriodSeconds: 30
livenessProbe:
  httpGet: {path: /live, port: http}
  periodSeconds: 10
  timeoutSeconds: 6
  failureThreshold: 6
  terminationGracePeriodSeconds: 30
{{- end -}}

{{/* The Service that gives each pod its name, the budget, and the account. */}}
{{- define "signalbox.companions" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "signalbox.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  # Nodes must find each other in order to get ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "signalbox.selector" . | nindent 4 }}
  ports:
    - {name: http, port: {{ eq (last .) "store" | ternary 7001 7000 }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "signalbox.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  # A store pod that is not ready may be one that the store cannot do without.
  unhealthyPodEvictionPolicy: {{ eq (last .) "store" | ternary "IfHealthyBudget" "AlwaysAllow" }}
  selector:
    matchLabels:
      {{- include "signalbox.selector" . | nindent 6 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "signalbox.metadata" . | nindent 2 }}
{{- end -}}
