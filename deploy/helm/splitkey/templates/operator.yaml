{{- define "splitkey.operatorContainer" -}}
{{- $operator := .root.Values.operator -}}
args:
  - {{ printf "--address=%s" (required "set operator.address to the HOST:PORT at which peers reach it" $operator.address) | quote }}
  - --capacity={{ int $operator.capacity }}
  {{- range $name, $value := $operator.labels }}
  - {{ printf "--label=%s=%s" $name $value | quote }}
  {{- end }}
env:
  - {name: SPLITKEY_DIR, value: /data/operator}
  - {name: SPLITKEY_PASSWORD_FILE, value: /private/password}
  - {name: SPLITKEY_STATUS_LISTEN, value: ":9180"}
  - {name: SPLITKEY_CHAIN_SPEC, value: {{ $operator.chainSpec | quote }}}
  - {name: NAME, value: {{ $operator.name | default .root.Release.Name | quote }}}
  - {name: RESTORE, value: {{ $operator.restore | quote }}}
  - name: FIRST_BEACON
    valueFrom: {secretKeyRef: {name: {{ include "splitkey.name" . }}-config, key: beacon}}
ports:
  - {name: peers-tcp, containerPort: 7535, protocol: TCP}
  - {name: peers-udp, containerPort: 7535, protocol: UDP}
  - {name: status, containerPort: 9180, protocol: TCP}
startupProbe:
  httpGet: {path: /healthz, port: status}
  periodSeconds: 5
  failureThreshold: 120
# The keeper replaces a worker that dies. A new container ends the keeper too, so that comes only after five minutes.
livenessProbe:
  httpGet: {path: /healthz, port: status}
  periodSeconds: 30
  timeoutSeconds: 15
  failureThreshold: 10
readinessProbe:
  httpGet: {path: /readyz, port: status}
  periodSeconds: 15
  timeoutSeconds: 10
{{- end }}

{{- if .Values.operator.enabled }}
{{- $operator := .Values.operator }}
{{- if not $operator.config.beacon }}{{ fail "set operator.config.beacon to a list of beacon nodes' URLs" }}{{ end }}
{{- $files := dict "start.sh" (.Files.Get "files/operator.sh") "beacon" (first $operator.config.beacon) }}
{{- $_ := set $files "config.yaml" (merge (dict "listen" ":7535") $operator.config | toYaml) }}
{{- range $name, $definition := $operator.pools }}
{{- $_ := set $files (printf "pool-%s.json" $name) $definition }}
{{- end }}
{{- $secret := required "set operator.passwordSecret to the name of a Secret with the key password" $operator.passwordSecret }}
{{- $this := dict "root" . "part" "operator" "files" $files "secret" $secret "container" "splitkey.operatorContainer" }}
{{ include "splitkey.workload" $this }}
---
# The status port has no password, so it is left out here. Use `kubectl port-forward`.
apiVersion: v1
kind: Service
metadata:
  {{- include "splitkey.metadata" $this | nindent 2 }}
  annotations: {{ toJson $operator.service.annotations }}
spec:
  type: {{ $operator.service.type }}
  publishNotReadyAddresses: true # an operator becomes ready only with its peers' help
  {{- if ne $operator.service.type "ClusterIP" }}
  externalTrafficPolicy: Local # keeps each peer's own address
  {{- end }}
  selector:
    statefulset.kubernetes.io/pod-name: {{ include "splitkey.name" $this }}-0
  ports:
    {{- range list "tcp" "udp" }}
    - name: peers-{{ . }}
      protocol: {{ upper . }}
      port: {{ $operator.service.port }}
      targetPort: peers-{{ . }}
      {{- if eq $operator.service.type "NodePort" }}
      nodePort: {{ $operator.service.port }}
      {{- end }}
    {{- end }}
{{- end }}
