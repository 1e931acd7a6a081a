{{- if .Release.IsInstall }}
{{- $initArgs := join " " .Values.initArgs }}
{{- if and (contains "--replica-label" $initArgs) (not (regexMatch "--replica-label[= ]none( |$)|--replica-interval" $initArgs)) }}
{{- fail "initArgs has --replica-label, which needs the longest time between a pair's scrapes or polls. Add it as in --replica-interval=1m" }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "skerry.labels" . | nindent 4 }}
spec:
  template:
    spec:
      {{- include "skerry.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      nodeSelector: {{ .Values.controller.nodeSelector | default dict | toJson }}
      tolerations: {{ .Values.controller.tolerations | default list | toJson }}
      containers:
        - name: init
          {{- include "skerry.container" . | nindent 10 }}
          args:
            - init
            - {{ printf "--store=%s" .Values.store | quote }}
            - --log-nodes={{ range $n := until (int .Values.log.replicas) }}{{ if $n }},{{ end }}{{ $.Release.Name }}-log-{{ $n }}{{ end }}
            {{- range .Values.initArgs }}
            - {{ quote . }}
            {{- end }}
          resources:
            requests: {cpu: 100m, memory: 768Mi}
            limits: {memory: 768Mi}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
