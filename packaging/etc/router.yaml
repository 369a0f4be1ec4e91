# Each setting is a flag of `perch router --help`. Check them with:
#   perch router --config /etc/perch/router.yaml --check
cluster: /etc/perch/cluster
data-dir: /var/lib/perch/router

# Required: the address at which every other node reaches this one.
#listen: 192.0.2.11:7410

#zone: east-1a
#metrics-listen: 192.0.2.11:7411
#shards: 8
#log-level: info
#json: false
