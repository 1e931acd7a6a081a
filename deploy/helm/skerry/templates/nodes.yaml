{{- if lt (int .Values.log.replicas) 3 }}{{ fail "log.replicas must be at least 3" }}{{ end }}
{{- if not (regexMatch "^[0-9]+$" (toString .Values.gateway.stopDelaySeconds)) }}{{ fail "gateway.stopDelaySeconds must be a whole number, 0 or more" }}{{ end }}
{{- range $role := list "log" "storage" "controller" "gateway" }}
{{- $own := get $.Values $role }}
{{- $labels := set (include "skerry.labels" $ | fromYaml) "app.kubernetes.io/component" $role | toJson }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ $labels }}
spec:
  replicas: {{ $own.replicas }}
  serviceName: {{ $.Release.Name }}-nodes
  # No node gets ready alone. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "skerry.pod" $ | nindent 6 }}
      # A node hands over its work for up to 30 s.
      terminationGracePeriodSeconds: {{ add 40 ($own.stopDelaySeconds | default 0) }}
      nodeSelector: {{ $own.nodeSelector | default dict | toJson }}
      tolerations: {{ $own.tolerations | default list | toJson }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          {{- /* A log node's disk keeps it in its first zone. The others must be free to leave a lost one. */}}
          whenUnsatisfiable: {{ and $.Values.zones (eq $role "log") (hasSuffix "zone" .) | ternary "DoNotSchedule" "ScheduleAnyway" }}
          labelSelector:
            matchLabels: {{ $labels }}
        {{- end }}
      {{- if and (eq $role "log") $.Values.separateLogMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      {{- end }}
      {{- if $.Values.zones }}
      initContainers:
        - name: zone
          {{- include "skerry.container" $ | nindent 10 }}
          command: [bash, -c, {{ $.Files.Get "find-zone.sh" | toJson }}]
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 64Mi}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      {{- end }}
      containers:
        - name: skerry
          {{- include "skerry.container" $ | nindent 10 }}
          args:
            - {{ $role }}
            - --id=$(POD)
            - {{ printf "--store=%s" (required "set store" $.Values.store) | quote }}
            - --dir=/var/lib/skerry
            - --listen=0.0.0.0:9400
            - --advertise=$(POD).{{ $.Release.Name }}-nodes.{{ $.Release.Namespace }}.svc
            - --secret-file=/etc/skerry/credentials/secret
            - --tokens-file=/etc/skerry/credentials/tokens
            {{- if $.Values.zones }}
            - --config=/tmp/zone.conf
            {{- end }}
            {{- if $.Values.tlsSecret }}
            - --tls-cert=/etc/skerry/tls/tls.crt
            - --tls-key=/etc/skerry/tls/tls.key
            - --tls-ca=/etc/skerry/tls/ca.crt
            {{- end }}
            {{- if eq $role "gateway" }}
            - --stop-delay={{ $own.stopDelaySeconds }}s
            {{- end }}
            {{- range $own.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: http, containerPort: 9400}
            - {name: peers, containerPort: 9401}
          {{- $scheme := empty $.Values.tlsSecret | ternary "HTTP" "HTTPS" }}
          # A node that waits for its store, or checks a large disk, does not answer yet.
          startupProbe:
            httpGet: {path: /-/healthy, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          readinessProbe:
            httpGet: {path: /ready, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /-/healthy, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests:
              cpu: {{ quote $own.cpu }}
              memory: {{ quote $own.memory }}
              {{- if eq $role "storage" }}
              ephemeral-storage: {{ quote $own.disk }}
              {{- end }}
            limits: {memory: {{ quote $own.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/skerry}
            - {name: tmp, mountPath: /tmp}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
            - {name: credentials, mountPath: /etc/skerry/credentials, readOnly: true}
            {{- if $.Values.tlsSecret }}
            - {name: tls, mountPath: /etc/skerry/tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
        - name: credentials
          secret: {secretName: {{ required "set credentialsSecret" $.Values.credentialsSecret | quote }}}
        {{- with $.Values.tlsSecret }}
        - name: tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
        {{- if ne $role "log" }}
        - {name: data, emptyDir: {}}
        {{- else }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.disk }}}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
{{- end }}
