{{/* These take a dict of `root`, `site` and `kind`, which is listed or joined. */}}

{{/* What a renaming leaves alone, so that the site keeps its workloads and its disk. It takes the site. */}}
{{- define "tidewater.siteId" -}}
{{ .siteId | default .name }}
{{- end }}

{{- define "tidewater.name" -}}
{{ printf "%s-%s-%s" .root.Release.Name (include "tidewater.siteId" .site) .kind | lower | replace "_" "-" | replace "." "-" }}
{{- end }}

{{- define "tidewater.labels" -}}
{{ dict "app.kubernetes.io/instance" .root.Release.Name "app.kubernetes.io/component" .kind "site" (include "tidewater.siteId" .site) | toJson }}
{{- end }}

{{/* A pod's spec, which ends among the keys of its container. */}}
{{- define "tidewater.pod" -}}
{{- $values := .root.Values }}
{{- $size := get $values .kind }}
{{- $listed := eq .kind "listed" -}}
hostNetwork: true
dnsPolicy: ClusterFirstWithHostNet
automountServiceAccountToken: false
nodeSelector: {{ merge dict (and $listed .site.listedNodeSelector | default dict) (.site.nodeSelector | default dict) | toJson }}
# A drain that finds no room lasts until its matches end.
terminationGracePeriodSeconds: 86400
securityContext: {fsGroup: 2000}
volumes:
  - name: secrets
    secret:
      secretName: {{ quote $values.secretName }}
      defaultMode: 0440
      {{- if not $listed }}
      # Neither the operator's token nor a signing key.
      items:
        - {key: {{ $values.joined.secretKey | default "secret" | quote }}, path: secret}
        - {key: tls.crt, path: tls.crt}
        - {key: tls.key, path: tls.key}
      {{- end }}
  {{- if $listed }}
  - {name: mesh, configMap: {name: {{ .root.Release.Name }}-mesh}}
  {{- end }}
containers:
  - name: relay
    image: {{ required "Set `image`, as docs/containers.md says." $values.image | quote }}
    # The scheduler takes these for the node's ports, and so puts one relay on a node.
    ports:
      - {name: play, protocol: UDP, containerPort: {{ $values.port }}}
      - {name: api, containerPort: {{ $values.apiPort }}}
    resources: {limits: {cpu: {{ add1 $size.threads }}, memory: {{ quote $size.memory }}}}
    securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
    # The first start of a new release may convert a large store.
    startupProbe: {httpGet: {path: /healthz, port: api, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 900}
    livenessProbe: {httpGet: {path: /healthz, port: api, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
    readinessProbe: {httpGet: {path: /readyz, port: api, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 2}
    volumeMounts:
      - {name: secrets, mountPath: /run/secrets/tidewater}
      {{- if $listed }}
      - {name: mesh, mountPath: /etc/tidewater}
      - {name: data, mountPath: /var/lib/tidewater}
      {{- end }}
{{- end }}
