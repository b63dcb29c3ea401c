{{- $server := list . "server" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "signalbox.metadata" $server | nindent 2 }}
spec:
  {{- include "signalbox.set" $server | nindent 2 }}
  template:
    metadata:
      {{- include "signalbox.nodeMetadata" $server | nindent 6 }}
    spec:
      {{- include "signalbox.nodePod" $server | nindent 6 }}
      terminationGracePeriodSeconds: 120
      containers:
        - {{ include "signalbox.nodeContainer" $server | indent 10 | trim }}
          command:
            - bash
            - -c
            - |
              exec signalbox server --config=/etc/signalbox/config/signalbox.properties \
                --set="server.advertised-host=$POD_HOST"{{ if .Values.zones.label }} --set="server.zone=$(</tmp/zone)"{{ end }}
          ports:
            - {name: client, containerPort: 2181}
            - {name: peer, containerPort: 2182}
            - {name: http, containerPort: 7000}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 3
          volumeMounts:
            {{- include "signalbox.mounts" . | nindent 12 }}
            - {name: home, mountPath: /var/lib/signalbox}
            {{- if .Values.server.tlsSecret }}
            - {name: client-tls, mountPath: /etc/signalbox/server, readOnly: true}
            {{- end }}
            {{- if .Values.server.authSecret }}
            - {name: auth, mountPath: /etc/signalbox/auth, readOnly: true}
            {{- end }}
      volumes:
        {{- include "signalbox.volumes" . | nindent 8 }}
        - name: home
          emptyDir: {}
        {{- with .Values.server.tlsSecret }}
        - name: client-tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
        {{- with .Values.server.authSecret }}
        - name: auth
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
---
{{ include "signalbox.companions" $server }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "signalbox.metadata" (list . "client") | nindent 2 }}
  annotations: {{ toJson .Values.server.service.annotations }}
spec:
  type: {{ .Values.server.service.type }}
  selector:
    {{- include "signalbox.selector" $server | nindent 4 }}
  ports:
    - {name: client, port: 2181, targetPort: client}
