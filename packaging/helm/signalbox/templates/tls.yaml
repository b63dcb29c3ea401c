{{- $name := include "signalbox.name" . -}}
{{- if eq .Values.tls.source "helm" }}
apiVersion: v1
kind: Secret
metadata:
  {{- include "signalbox.metadata" (list . "tls") | nindent 2 }}
type: kubernetes.io/tls
data:
  {{- with (lookup "v1" "Secret" .Release.Namespace (print $name "-tls")).data }}
  {{- toYaml . | nindent 2 }}
  {{- else }}
  {{- /* The authority's key is kept nowhere, so nobody can make a second certificate. */}}
  {{- $authority := genCA (print "Signalbox " $name) 3650 }}
  {{- $node := genSignedCert "signalbox-node" nil (list "signalbox-node") 3650 $authority }}
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $node.Cert }}
  tls.key: {{ b64enc $node.Key }}
  {{- end }}
{{- else if eq .Values.tls.source "cert-manager" }}
# Whoever has a certificate of this authority can do anything, so it must be no shared one.
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  {{- include "signalbox.metadata" (list . "root") | nindent 2 }}
spec:
  selfSigned: {}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "signalbox.metadata" (list . "authority") | nindent 2 }}
spec:
  isCA: true
  commonName: Signalbox {{ $name }}
  duration: 175200h
  secretName: {{ $name }}-authority
  privateKey: {algorithm: ECDSA, rotationPolicy: Never}
  issuerRef: {name: {{ $name }}-root}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  {{- include "signalbox.metadata" (list . "authority") | nindent 2 }}
spec:
  ca: {secretName: {{ $name }}-authority}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "signalbox.metadata" (list . "tls") | nindent 2 }}
spec:
  commonName: signalbox-node
  dnsNames: [signalbox-node]
  usages: [digital signature, server auth, client auth]
  duration: 8760h
  secretName: {{ $name }}-tls
  privateKey: {algorithm: ECDSA, encoding: PKCS8}
  issuerRef: {name: {{ $name }}-authority}
{{- end }}
