{{- $store := list . "store" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "signalbox.metadata" $store | nindent 2 }}
spec:
  {{- include "signalbox.set" $store | nindent 2 }}
  template:
    metadata:
      {{- include "signalbox.nodeMetadata" $store | nindent 6 }}
    spec:
      {{- include "signalbox.nodePod" $store | nindent 6 }}
      terminationGracePeriodSeconds: {{ int .Values.store.maxHoldSeconds }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "signalbox.selector" $store | nindent 18 }}
      containers:
        - {{ include "signalbox.nodeContainer" $store | indent 10 | trim }}
          command:
            - bash
            - -c
            # The link leads the hook's words into this container's log. The hook reads the copy,
            # since an upgrade rewrites the file under a running pod, perhaps with a setting that it refuses.
            - |
              ln -sfn "/proc/$BASHPID/fd/1" /tmp/log
              cat /etc/signalbox/config/signalbox.properties >/tmp/signalbox.properties
              exec signalbox store --config=/etc/signalbox/config/signalbox.properties \
                --address="$POD_HOST:2281" --rejoin-if-removed{{ if .Values.zones.label }} --set="store.zone=$(</tmp/zone)"{{ end }}
          ports:
            - {name: store, containerPort: 2281}
            - {name: http, containerPort: 7001}
          # The budget counts the pods that are ready, so here that means: has caught up, and may stop.
          # No traffic depends on it.
          readinessProbe:
            httpGet: {path: /spare, port: http}
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 1
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    SIGNALBOX_JAVA_OPTS=-Xmx128m signalbox pod stop --namespace="$POD_NAMESPACE" --name="$POD_NAME" \
                      --config=/tmp/signalbox.properties --set="store.address=$POD_HOST:2281" 2>&1 | tee -a /tmp/log
          volumeMounts:
            {{- include "signalbox.mounts" . | nindent 12 }}
            - {name: data, mountPath: /var/lib/signalbox}
      volumes:
        {{- include "signalbox.volumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.store.volume.size }}}
---
{{ include "signalbox.companions" $store }}
---
# A pod that is to stop writes its name here first, so that no two stop together.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "signalbox.metadata" (list . "store-turn") | nindent 2 }}
