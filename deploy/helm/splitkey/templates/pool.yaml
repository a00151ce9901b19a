{{- define "splitkey.poolContainer" -}}
args: ["--listen=:9190"]
env:
  - {name: SPLITKEY_DIR, value: /data/pool}
  - {name: TMPDIR, value: /data/pool}
  {{- range list "beacon" "execution" }}
  - name: SPLITKEY_{{ upper . }}
    valueFrom: {secretKeyRef: {name: {{ include "splitkey.name" $ }}-config, key: {{ . }}}}
  {{- end }}
ports:
  - {name: page, containerPort: 9190, protocol: TCP}
# Every path needs the token, which a probe cannot take from a Secret.
readinessProbe:
  tcpSocket: {port: page}
{{- end }}

{{- if .Values.pool.enabled }}
{{- $pool := .Values.pool }}
{{- if not $pool.beacon }}{{ fail "set pool.beacon to a list of beacon nodes' URLs" }}{{ end }}
{{- $files := dict "start.sh" (.Files.Get "files/pool.sh") "beacon" (join "," $pool.beacon) "execution" (join "," $pool.execution) }}
{{- $_ := set $files "definition.json" (required "give --set-file pool.definition=definition.json" $pool.definition) }}
{{- $secret := required "set pool.tokenSecret to the name of a Secret with the key token" $pool.tokenSecret }}
{{- $this := dict "root" . "part" "pool" "files" $files "secret" $secret "container" "splitkey.poolContainer" }}
{{ include "splitkey.workload" $this }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "splitkey.metadata" $this | nindent 2 }}
  annotations: {{ toJson $pool.service.annotations }}
spec:
  type: {{ $pool.service.type }}
  selector:
    {{- include "splitkey.labels" $this | nindent 4 }}
  ports:
    - {name: page, protocol: TCP, port: {{ $pool.service.port }}, targetPort: page}
{{- end }}
