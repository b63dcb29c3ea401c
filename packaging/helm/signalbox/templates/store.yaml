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
                  # The kubelet stops the pod however this ends, so a command that fails is run again.
                  # If it cannot run at all, the node decides, in the seconds that belong to its number.
                  # Then it also goes if no other founder is in reach, as after an uninstall.
                  - |
                    answers() {
                      timeout 6 bash -c 'exec 3<>"/dev/tcp/$0/7001" && printf "GET $1 HTTP/1.0\r\n\r\n" >&3 &&
                        read -r _ status _ <&3 && [[ $status == 200 ]]' "$@" 2>/dev/null
                    }
                    is_alone() {
                      for ((other = 0; other < {{ int .Values.store.copies }}; other++)); do
                        [[ $other != "${POD_NAME##*-}" ]] && answers "${POD_NAME%-*}-$other.${POD_HOST#*.}" /live && return 1
                      done
                      return 0
                    }
                    while :; do
                      SECONDS=0
                      SIGNALBOX_JAVA_OPTS=-Xmx128m signalbox pod stop --namespace="$POD_NAMESPACE" --name="$POD_NAME" \
                        --config=/tmp/signalbox.properties --set="store.address=$POD_HOST:2281" 2>&1 | tee -a /tmp/log
                      ((PIPESTATUS[0])) || exit 0
                      ((failures = SECONDS < 10 ? failures + 1 : 0))
                      if ((failures > 15)); then
                        ((EPOCHSECONDS / 5 % 16 == ${POD_NAME##*-} % 8 * 2)) && answers 127.0.0.1 /may-stop && exit 0
                        is_alone && exit 0
                      fi
                      sleep 2
                    done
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
