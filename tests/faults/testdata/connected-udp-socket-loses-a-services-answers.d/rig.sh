# Sourced after pods-rig.sh. It starts the Deployments `server`, with $REPLICAS pods that answer UDP, and `client`.
CGO_ENABLED=0 go build -C "$PERCH_SOURCE" -o "$T/bin/datagrams" "$(dirname "${BASH_SOURCE[0]}")/main.go" &&
  image localhost/datagrams:1 '[]' "$T/bin/datagrams" >datagrams.tar && load "$T/datagrams.tar" || die "the image"
USE='.containers[0].image = "localhost/datagrams:1"'
deployment server 'exec datagrams' "$USE" | jq --argjson n "${REPLICAS:-2}" '.spec.replicas = $n' | create
deployment client 'exec sleep 9999' "$USE" | create
ready server >&2 && ready client >&2 || die "the pods"
# service NAME: makes one for the servers, and prints its address. With CONTROL=1 it is left to kube-proxy.
service() {
  jq -n --arg name "$1" --arg translate "$(control && echo false || echo true)" '{apiVersion: "v1", kind: "Service",
    metadata: {$name, annotations: {"perch.example/translate": $translate}}, spec: {selector: {app: "server"}, ports: [{port: 6379, protocol: "UDP"}]}}' | create
  local at; at=$(kubectl get service "$1" -o jsonpath='{.spec.clusterIP}')
  eventually says $'(^|\n)1($|\n)' inside client datagrams senders "$at" >&2 && sleep 3 && echo "$at"
}
