apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "skerry.labels" . | nindent 4 }}
spec:
  selector:
    {{- include "skerry.labels" . | nindent 4 }}
    app.kubernetes.io/component: gateway
  ports:
    - {name: http, port: 9400, targetPort: http}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "skerry.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other to get ready.
  publishNotReadyAddresses: true
  selector: {{- include "skerry.labels" . | nindent 4 }}
  ports:
    - {name: http, port: 9400}
    - {name: peers, port: 9401}
