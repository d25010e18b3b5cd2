{{- range .Values.sites }}
{{- if not .elsewhere }}
{{- $relay := dict "root" $ "site" . "kind" "listed" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ include "tidewater.name" $relay }}}
spec:
  serviceName: {{ $.Release.Name }}-api
  replicas: 1
  # An upgrade would otherwise restart every site's store at once.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ include "tidewater.labels" $relay }}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: {{ quote $.Values.listed.storage }}}}}
  template:
    metadata: {labels: {{ include "tidewater.labels" $relay }}}
    spec:
      {{- include "tidewater.pod" $relay | nindent 6 }}
          command: [tidewater, relay, --mesh, /etc/tidewater/mesh.toml, --name, {{ include "tidewater.siteId" . | quote }}]
{{- end }}
{{- end }}
