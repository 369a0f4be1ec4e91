# The manual's steps, word for word where it has them, as functions of a guest's number. Source guests.sh first.
# g0 is the operator's machine, the replica, the router and the client. The others are hosts, each in a rack of its own.

install_package() { # N DEB
  put "$1" "$2" && on "$1" 'dpkg -i perch_$(dpkg --print-architecture).deb' >/dev/null
}

# build-image has fetched the packages of Debian 14 that the manual names.
install_criu() { on "$1" 'dpkg -i /opt/criu-4.2/*.deb' >/dev/null; }

start_store_and_router() {
  on 0 bash -e <<'END'
ip=192.0.2.10 replicas=192.0.2.10:7400
perch keygen kestrel --replicas $replicas >/dev/null
for role in replica router host; do
  (umask 077; tar -C kestrel -cf $role-keys.tar cluster.yaml ca.crt keys.yaml $role.pem)
done
tar -C /etc/perch/cluster -xf replica-keys.tar && rm replica-keys.tar
tar -C /etc/perch/cluster -xf router-keys.tar && rm router-keys.tar
chown perch: /etc/perch/cluster/*
printf 'listen: %s\nmetrics-listen: %s\n' $ip:7400 $ip:7401 >>/etc/perch/store.yaml
printf 'listen: %s\nmetrics-listen: %s\ndns: %s\n' $ip:7410 $ip:7411 $ip:7453 >>/etc/perch/router.yaml
runuser -u perch -- perch store init --config /etc/perch/store.yaml
systemctl -q enable --now perch-store perch-router
echo 'export PERCH_CLUSTER=/root/kestrel' >>.bashrc
END
  on 0 cat host-keys.tar >"$RUN/host-keys.tar"
}

start_host() { # N SETTING
  put "$1" "$RUN/host-keys.tar"
  on "$1" "ip=192.0.2.1$1 rack=r$1 setting='$2' bash -e" <<'END'
tar -C /etc/perch/cluster -xf host-keys.tar && rm host-keys.tar
chown perch: /etc/perch/cluster/*
printf 'listen: %s\nmetrics-listen: %s\nrack: %s\n' $ip:7420 $ip:7421 $rack >>/etc/perch/host.yaml
install -D -m 644 -t /etc/systemd/system/perch-host.service.d /usr/share/perch/namespaces.conf
printf 'namespaces: true\n%s\n' "$setting" >>/etc/perch/host.yaml
systemctl daemon-reload
perch host --config /etc/perch/host.yaml --check >check.txt
systemctl -q enable --now perch-host
END
}

set_up_runtimes() {
  on "$1" bash -e <<'END'
cat >>/etc/containers/containers.conf <<CONF
[engine]
runtime = "runc"
[engine.runtimes]
runc = ["/usr/bin/perch-runc"]
CONF
podman network create --driver perch-netavark perch >/dev/null
mkdir -p /opt/cni/bin /etc/cni/net.d
ln -s /usr/bin/perch /opt/cni/bin/perch
cat >/etc/cni/net.d/10-perch.conflist <<CONF
{"cniVersion": "1.0.0", "cniVersions": ["1.0.0", "1.1.0"], "name": "perch", "plugins": [
  {"type": "perch", "cluster": "/etc/perch/cluster", "capabilities": {"ips": true}}
]}
CONF
END
}

upgrade_host() { install_package "$1" "$2" && restart_agent "$1"; } # N DEB

restart_agent() { on "$1" "systemctl restart perch-host && until curl -sf http://192.0.2.1$1:7421/readyz >/dev/null; do sleep 1; done"; }
