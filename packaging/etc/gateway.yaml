# Each setting is a flag of `perch gateway --help`. Check them with:
#   perch gateway --config /etc/perch/gateway.yaml --check
cluster: /etc/perch/cluster

# Required: the address at which every other node reaches this one, and the outside addresses to pass.
#listen: 192.0.2.21:7430
#prefix: 2001:db8:1::/48,2001:db8:2::/48

# The default is the machine's name, and -gateway.
#name: edge-1
#metrics-listen: 192.0.2.21:7431
#cache-entries: 65536
#log-level: info
#json: false
