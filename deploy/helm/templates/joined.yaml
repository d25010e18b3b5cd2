{{- $listed := list }}
{{- range .Values.sites }}{{ $listed = append $listed (printf "%s:%v" .address $.Values.port) }}{{ end }}
{{- range .Values.sites }}
{{- if not .elsewhere }}
{{- $relay := dict "root" $ "site" . "kind" "joined" }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ include "tidewater.name" $relay }}}
spec:
  # Each old relay has a new one to hand its matches to.
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector: {matchLabels: {{ include "tidewater.labels" $relay }}}
  template:
    metadata: {labels: {{ include "tidewater.labels" $relay }}}
    spec:
      {{- include "tidewater.pod" $relay | nindent 6 }}
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: ADDRESS_COMMAND, value: {{ quote $.Values.joined.addressCommand }}}
          command: [sh, -ec, 'host=`sh -ec "$ADDRESS_COMMAND"`; case $host in \[*) ;; *:*) host="[$host]" ;; esac; exec "$@" --address "$host:{{ $.Values.port }}"', sh]
          args:
            - tidewater
            - relay
            - {{ printf "--join=%s" (join "," $listed) | quote }}
            - {{ printf "--site=%v" .name | quote }}
            - --threads={{ $.Values.joined.threads }}
            - --bind=[::]:{{ $.Values.port }}
            - --api=[::]:{{ $.Values.apiPort }}
            - --secret-file=/run/secrets/tidewater/secret
            {{- with $.Values.joined.publicKey }}
            - {{ printf "--public-key=%v" . | quote }}
            {{- end }}
            - --tls-certificate=/run/secrets/tidewater/tls.crt
            - --tls-key=/run/secrets/tidewater/tls.key
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ include "tidewater.name" $relay }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ include "tidewater.name" $relay }}}
  minReplicas: {{ $.Values.joined.minRelays }}
  maxReplicas: {{ $.Values.joined.maxRelays }}
  metrics:
    - type: External
      external:
        metric: {name: tidewater_site_threads_wanted, selector: {matchLabels: {site: {{ quote .name }}}}}
        target: {type: AverageValue, averageValue: {{ quote $.Values.joined.threads }}}
{{- end }}
{{- end }}
