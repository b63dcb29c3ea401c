{{- with .Values.backup }}
{{- if .url }}
{{- $backup := list $ "backup" -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "signalbox.metadata" $backup | nindent 2 }}
  annotations: {{ toJson .serviceAccountAnnotations }}
automountServiceAccountToken: false
---
apiVersion: batch/v1
kind: CronJob
metadata:
  {{- include "signalbox.metadata" $backup | nindent 2 }}
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      activeDeadlineSeconds: {{ int .deadlineSeconds }}
      template:
        metadata:
          labels:
            {{- include "signalbox.selector" $backup | nindent 12 }}
        spec:
          {{- include "signalbox.pod" $ | nindent 10 }}
          serviceAccountName: {{ include "signalbox.name" $ }}-backup
          restartPolicy: Never
          containers:
            - name: backup
              {{- include "signalbox.container" $ | nindent 14 }}
              command:
                - signalbox
                - backup
                - --config=/etc/signalbox/config/signalbox.properties
                - --keep={{ int .keep }}
                - --work-dir=/var/lib/signalbox
                - {{ print (trimSuffix "/" .url) "/" | replace "$" "$$" | quote }}
              {{- with .credentialsSecret }}
              envFrom:
                - secretRef: {name: {{ quote . }}}
              {{- end }}
              resources: {{ toJson .resources }}
              volumeMounts:
                {{- include "signalbox.mounts" $ | nindent 16 }}
                - {name: scratch, mountPath: /var/lib/signalbox}
          volumes:
            {{- include "signalbox.volumes" $ | nindent 12 }}
            - name: scratch
              emptyDir: {sizeLimit: {{ .scratchSize }}}
{{- end }}
{{- end }}
