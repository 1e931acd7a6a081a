{{- define "skerry.labels" -}}
app.kubernetes.io/name: skerry
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What the nodes' pods share with that of init. */}}
{{- define "skerry.pod" -}}
serviceAccountName: {{ .Release.Name }}
automountServiceAccountToken: {{ .Values.zones }}
# A Service's variables could pass for options, which also begin with SKERRY_.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext: {{ toJson .Values.podSecurityContext }}
{{- end }}

{{- define "skerry.container" -}}
image: {{ required "set image" .Values.image | quote }}
envFrom: {{ toJson .Values.envFrom }}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  {{- range .Values.env }}
  - {{ toJson . }}
  {{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}
