# Each setting is a flag of `perch host --help`. Check them with:
#   perch host --config /etc/perch/host.yaml --check
cluster: /etc/perch/cluster

# Required: the address at which every other node reaches this one, and its rack.
#listen: 192.0.2.101:7420
#rack: r1

# The default is the machine's name. A second host with a name is refused until the first is stated off.
#name: web-1
#zone: east-1a
#metrics-listen: 192.0.2.101:7421
#cache-entries: 65536
#log-level: info
#json: false
