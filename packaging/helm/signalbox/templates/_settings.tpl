{{/*
The nodes' configuration file. Only the founders are in store.nodes, and later pods join through
them. So the file does not change, and nothing restarts, when the store grows or shrinks.
*/}}
{{- define "signalbox.properties" -}}
{{- $store := .Values.store -}}
{{- $least := max $store.copies $store.voters -}}
{{- if and (gt (int $store.replicas) 0) (lt (int $store.replicas) (int $least)) -}}
{{- fail (printf "store.replicas must be at least %d, for %d copies and voters" $least $least) -}}
{{- end -}}
{{- $founders := list -}}
{{- range until (int $store.copies) -}}
{{- $founders = append $founders (printf "%s-store-%d.%s:2281" (include "signalbox.name" $) . (include "signalbox.domain" (list $ "store"))) -}}
{{- end -}}
{{- $own := dict
  "cluster.name" (include "signalbox.name" .)
  "cluster.tls-dir" "/etc/signalbox/cluster"
  "store.nodes" (join "," $founders)
  "store.dir" "/var/lib/signalbox/store"
  "store.http-port" "7001"
  "server.host" "0.0.0.0"
  "server.port" "2181"
  "server.peer-port" "2182"
  "server.http-port" "7000"
  "http.host" "0.0.0.0" -}}
{{- $elsewhere := list "store.address" "store.zone" "store.copies" "store.voters" "server.zone"
  "server.advertised-host" "server.tls-dir" "auth.jaas-file" "http.tls-dir" "foundationdb.cluster-file" -}}
{{- range $key, $value := .Values.settings -}}
{{- if or (hasKey $own $key) (has $key $elsewhere) -}}
{{- fail (printf "the chart decides %s: take it out of settings, and see values.yaml" $key) -}}
{{- end -}}
{{- $text := kindIs "string" $value | ternary $value (toJson $value) -}}
{{- if or (not (regexMatch "^[a-z][a-z0-9.-]*$" $key)) (regexMatch "[\r\n]" $text) -}}
{{- fail (printf "settings has %q, which is not one line of the form key=value" $key) -}}
{{- end -}}
{{- $_ := set $own $key $text -}}
{{- end -}}
{{- if eq (int $store.copies) 5 }}{{ $_ := set $own "store.copies" "5" }}{{ end -}}
{{- if eq (int $store.voters) 5 }}{{ $_ := set $own "store.voters" "5" }}{{ end -}}
{{- if .Values.server.tlsSecret }}{{ $_ := set $own "server.tls-dir" "/etc/signalbox/server" }}{{ end -}}
{{- if .Values.server.authSecret }}{{ $_ := set $own "auth.jaas-file" "/etc/signalbox/auth/jaas.conf" }}{{ end -}}
{{- range $key, $text := $own }}
{{ $key }}={{ $text }}
{{- end }}
{{- end -}}
