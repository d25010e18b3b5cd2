{{- if not .Values.sites }}{{ fail "Set `sites`, as values.yaml shows." }}{{ end }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-mesh}
data:
  mesh.toml: |
    version = 1
    secret_file = "/run/secrets/tidewater/secret"
    token_file = "/run/secrets/tidewater/token"
    {{- .Values.meshFile | nindent 4 }}
    {{- range .Values.sites }}

    [[sites]]
    name = {{ quote .name }}
    {{- with .siteId }}
    id = {{ quote . }}
    {{- end }}

    [[relays]]
    id = {{ required "Each site needs an `id`." .id }}
    name = {{ include "tidewater.siteId" . | quote }}
    site = {{ quote .name }}
    threads = {{ $.Values.listed.threads }}
    address = {{ printf "%s:%v" (required "Each site needs an `address`." .address) $.Values.port | quote }}
    bind = "[::]:{{ $.Values.port }}"
    api = "[::]:{{ $.Values.apiPort }}"
    tls_certificate = "/run/secrets/tidewater/tls.crt"
    tls_key = "/run/secrets/tidewater/tls.key"
    data = "/var/lib/tidewater/data"
    {{- end }}
---
# For backends.
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-api}
spec:
  selector: {app.kubernetes.io/instance: {{ quote .Release.Name }}, app.kubernetes.io/component: listed}
  ports: [{name: api, port: 443, targetPort: api}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-listed}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ quote .Release.Name }}, app.kubernetes.io/component: listed}
