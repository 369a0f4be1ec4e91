# Each setting is a flag of `perch store --help`. Check them with:
#   perch store --config /etc/perch/store.yaml --check
cluster: /etc/perch/cluster
data-dir: /var/lib/perch/store
runtime-dir: /run/perch-store

# Required: this replica's address, as in cluster.yaml.
#listen: 192.0.2.1:7400

#metrics-listen: 192.0.2.1:7401
#log-level: info
#json: false
