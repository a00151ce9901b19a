{{/* Each of these takes a dict: "root" is the chart's context, and "part" is "operator" or "pool". */}}

{{/* A StatefulSet's name must leave 11 of a label's 63 characters for its revision. */}}
{{- define "splitkey.name" -}}
{{- if gt (len .root.Release.Name) 43 }}{{ fail "give the release a name of 43 characters at most" }}{{ end -}}
{{ .root.Release.Name }}-{{ .part }}
{{- end }}

{{- define "splitkey.labels" -}}
app.kubernetes.io/name: splitkey
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .part }}
{{- end }}

{{- define "splitkey.metadata" -}}
name: {{ include "splitkey.name" . }}{{ .suffix }}
labels:
  {{- include "splitkey.labels" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{/*
One pod, with its volume and its settings. The dict also has "files", which the pod sees in /config; "secret", the name
of the Secret that it sees in /secret; and "container", the name of a template with its arguments, variables and probes.

A StatefulSet starts no pod until the last one is known to be gone, which a Deployment does not promise.
The claim is no template of the StatefulSet, so `kubectl scale` gives a second pod no volume of its own.
*/}}
{{- define "splitkey.workload" -}}
{{- $values := index .root.Values .part -}}
{{- $name := include "splitkey.name" . -}}
{{- $confined := dict "allowPrivilegeEscalation" false "readOnlyRootFilesystem" true "capabilities" (dict "drop" (list "ALL")) -}}
apiVersion: v1
kind: Secret
metadata:
  {{- include "splitkey.metadata" (merge (dict "suffix" "-config") .) | nindent 2 }}
data:
  {{- range $file, $text := .files }}
  {{ $file | quote }}: {{ $text | b64enc | quote }}
  {{- end }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  {{- include "splitkey.metadata" . | nindent 2 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  accessModes: [{{ $values.volume.accessMode }}]
  {{- with $values.volume.storageClass }}
  storageClassName: {{ . | quote }}
  {{- end }}
  resources:
    requests:
      storage: {{ $values.volume.size | quote }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "splitkey.metadata" . | nindent 2 }}
spec:
  replicas: 1
  serviceName: {{ $name }}
  podManagementPolicy: Parallel # or a pod that is not ready would hold up the upgrade that fixes it
  selector:
    matchLabels:
      {{- include "splitkey.labels" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "splitkey.labels" . | nindent 8 }}
      annotations:
        {{- merge (dict "checksum/config" (toJson .files | sha256sum)) $values.podAnnotations | toYaml | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a Service's variables could pass for settings
      terminationGracePeriodSeconds: 60 # a stop waits up to four slots for a good moment
      imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      affinity: {{ toJson $values.affinity }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: shell
          image: {{ .root.Values.shellImage | quote }}
          command: [/bin/busybox, cp, -f, /bin/busybox, /tools/busybox]
          securityContext: {{ toJson $confined }}
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: tools, mountPath: /tools}
      containers:
        - name: {{ .part }}
          image: "{{ .root.Values.image.repository }}:{{ .root.Values.image.tag | default .root.Chart.AppVersion }}"
          imagePullPolicy: {{ .root.Values.image.pullPolicy }}
          command: [/tools/busybox, sh, /config/start.sh]
          {{- include .container . | nindent 10 }}
          securityContext: {{ toJson $confined }}
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: private, mountPath: /private}
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: config, mountPath: /config, readOnly: true}
            - {name: tools, mountPath: /tools, readOnly: true}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: {{ $name }}}}
        - {name: private, emptyDir: {medium: Memory}}
        - {name: secret, secret: {secretName: {{ .secret | quote }}, defaultMode: 288}} # 0440
        - {name: config, secret: {secretName: {{ $name }}-config, defaultMode: 288}}
        - {name: tools, emptyDir: {}}
{{- end }}
