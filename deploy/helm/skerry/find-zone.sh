# Writes the zone of the pod's machine as a setting. Only the API server can tell it to a pod.
set -euo pipefail
account=/var/run/secrets/kubernetes.io/serviceaccount
curl -fsS --noproxy '*' --max-time 10 --retry 5 --cacert "$account/ca.crt" \
  -H @<(printf 'Authorization: Bearer '; cat "$account/token") \
  "https://kubernetes.default.svc/api/v1/nodes/$MACHINE" |
  sed -nE 's|.*"topology.kubernetes.io/zone": *"([^"]+)".*|zone = \1|p' >/tmp/zone.conf
