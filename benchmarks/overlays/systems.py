"""The systems that are compared. Each connects a Lab's tasks, and most can drain its machine 0."""
import json
import os
import socket
import subprocess
import time

from lab import CONTROL, batch, daemon, ip, mac, namespace, sh, wait

FULL_RATE = 2500  # moves a second, at which Perch is left to its own pace
SAFETY_MARGIN = 0.2  # seconds; nothing tells the other systems when a machine may go, so they get Perch's margin


class System:
    def __init__(self, lab):
        self.lab, self.options = lab, lab.options

    def arm(self):
        """Does what can be done for a drain before the load starts."""

    def settle(self):
        """Returns once the load's routes are in place."""


class Cabled(System):
    """A system that follows a task when its cable is switched."""

    def arm(self):
        gap_us, freeze_us = int(1e6 / self.options.rate), int(self.options.freeze_ms * 1000)
        self.cut = self.lab.probe("cut", gap_us, freeze_us, *[t.namespace for t in self.lab.servers])

    def switch(self):
        self.cut.stdin.write("\n")
        self.lab.result["longest_switch_ms"] = float(self.cut.stdout.readline())


class Vxlan(Cabled):
    """Kernel VXLAN that floods and learns."""

    learns = True

    def __init__(self, lab):
        super().__init__(lab)
        lab.address_machines()
        lab.cable(self.options.mtu - 50)
        for m in lab.machines:
            lines = ["link add br0 type bridge mcast_snooping 0"]
            lines += [
                f"link add vx0 mtu {self.options.mtu - 50} type vxlan id 100 dstport 4789 local {ip(m)} {'learning' if self.learns else 'nolearning'}",
                "link set vx0 master br0",
            ]
            if not self.learns:
                lines += ["link set vx0 type bridge_slave neigh_suppress on learning off"]
            batch(
                namespace(m),
                lines + ["link set vx0 up", "link set br0 up"] + [f"link set {t.port} master br0" for t in lab.on(m)],
            )
            if self.learns:
                sh(
                    "; ".join(f"bridge fdb append 00:00:00:00:00:00 dev vx0 dst {ip(o)}" for o in lab.others(m)),
                    namespace(m),
                )

    def drain(self):
        self.switch()
        time.sleep(SAFETY_MARGIN)


class Evpn(Vxlan):
    """Kernel VXLAN under FRR's BGP EVPN, through a route reflector, with every delay turned off."""

    learns, mesh = False, False

    def __init__(self, lab):
        super().__init__(lab)
        lab.result["version"] = sh("/usr/lib/frr/bgpd --version").split()[2]
        for m in lab.machines if self.mesh else lab.nodes:
            self.start(m)
        for m in lab.machines:
            wait(
                "EVPN", lambda: sh("bridge fdb show dev vx0", namespace(m)).count("00:00:00:00:00:00") == len(lab.others(m))
            )

    def start(self, m):
        home = f"/run/frr/{m}"
        sh(f"mkdir -p {home}; echo zebra work-queue 0 >{home}/zebra.conf; chown -R frr:frr /run/frr")
        peers = self.lab.others(m) if self.mesh or m == CONTROL else [CONTROL]
        lines = [
            "frr defaults datacenter",
            "router bgp 65000",
            f" bgp router-id {ip(m)}",
            " no bgp default ipv4-unicast",
            " coalesce-time 0",
        ]
        lines += [
            f" neighbor p {setting}"
            for setting in ("peer-group", "remote-as 65000", "advertisement-interval 0", "timers connect 1")
        ]
        lines += [f" neighbor {ip(peer)} peer-group p" for peer in peers]
        lines += [" address-family l2vpn evpn", "  neighbor p activate"]
        lines += ["  neighbor p route-reflector-client" if m == CONTROL else "  advertise-all-vni", " exit-address-family"]
        with open(f"{home}/bgpd.conf", "w") as conf:
            conf.write("\n".join(lines) + "\n")
        for program, more in (("zebra", "-s 90000000"), ("bgpd", "")):
            files = f"-f {home}/{program}.conf -i {home}/{program}.pid -z {home}/zserv --vty_socket {home}"
            daemon(
                f"{program}-{m}",
                namespace(m),
                f"/usr/lib/frr/{program} -F datacenter {files} -P 0 --log stdout --log-level warn {more}",
            )
            wait("zebra", lambda: os.path.exists(f"{home}/zserv"))

    def settle(self):
        def routed():
            table = sh("bridge fdb show dev vx0", namespace(self.lab.clients[0].home))
            return all(f"{t.mac} dst {ip(t.home)} " in table for t in self.lab.servers)

        wait("routes", routed)


class EvpnMesh(Evpn):
    """The same with a full mesh."""

    mesh = True


class Ovn(Cabled):
    """OVN's live migration, in which a port is bound to both chassis for a while. Open vSwitch runs in user space."""

    strategy = ""

    def __init__(self, lab):
        super().__init__(lab)
        prefix = self.options.ovn
        lab.cable(1442, offloads=self.options.tso)
        os.makedirs("/run/ovn")
        os.environ.update(
            PATH=f"{prefix}/bin:{prefix}/sbin:" + os.environ["PATH"], OVN_RUNDIR="/run/ovn", OVS_RUNDIR="/run/ovn"
        )
        lab.result["version"] = " ".join(
            [sh("ovn-nbctl -V").split()[1] + "+tso" * self.options.tso, self.options.ovn_finish]
        )
        if not self.strategy:
            os.environ["NO_RARP"] = "1"  # both ports are live already, and the broadcast only costs
        for db in ("nb", "sb"):
            sh(f"ovsdb-tool create {db}.db {prefix}/share/ovn/ovn-{db}.ovsschema")
            daemon(
                db,
                namespace(CONTROL),
                f"ovsdb-server {db}.db --remote=punix:/run/ovn/ovn{db}_db.sock --unixctl=/run/ovn/{db}.ctl -vconsole:warn -vsyslog:off",
            )
            wait(db, lambda: os.path.exists(f"/run/ovn/ovn{db}_db.sock"))
        sh("ovn-nbctl init; ovn-sbctl init")
        daemon("northd", namespace(CONTROL), "ovn-northd -vconsole:warn -vsyslog:off")
        ports = [
            f'-- lsp-add sw {t.port} -- lsp-set-addresses {t.port} "{t.mac} {t.address}" -- lsp-set-options {t.port} requested-chassis=m{t.home}'
            for t in lab.tasks
        ]
        sh("ovn-nbctl ls-add sw " + " ".join(ports))
        self.controllers = [self.start_chassis(m) for m in lab.machines]
        wait("ports", lambda: sh("ovn-nbctl --bare --columns=up list logical_switch_port").count("true") == len(lab.tasks))
        self.sync()

    def start_chassis(self, m):
        home = f"/run/ovs{m}"
        os.makedirs(home)
        env = dict(OVS_RUNDIR=home, OVN_RUNDIR=home, OVS_SYSCONFDIR=home, OVN_SYSCONFDIR=home)
        sh(f"ovsdb-tool create {home}/conf.db {self.options.ovn}/share/openvswitch/vswitch.ovsschema")
        daemon(
            f"ovsdb-{m}",
            namespace(m),
            f"ovsdb-server {home}/conf.db --remote=punix:{home}/db.sock -vconsole:warn -vsyslog:off",
            env,
        )
        wait("ovsdb", lambda: os.path.exists(f"{home}/db.sock"))
        ids = [
            f"system-id=m{m}",
            f"hostname=m{m}",
            "ovn-remote=unix:/run/ovn/ovnsb_db.sock",
            "ovn-encap-type=geneve",
            f"ovn-encap-ip={ip(m)}",
            "ovn-bridge-datapath-type=netdev",
            "ovn-monitor-all=true",
        ]
        config = ["n-handler-threads=1", "n-revalidator-threads=1"] + ["userspace-tso-enable=true"] * self.options.tso
        settings = ["external_ids:" + i for i in ids] + ["other_config:" + c for c in config]
        sh("ovs-vsctl --no-wait init -- set open . " + " ".join(settings), env=env)
        daemon(f"vswitchd-{m}", namespace(m), "ovs-vswitchd --pidfile --disable-system -vconsole:warn -vsyslog:off", env)
        bridges = [
            f"add-br br-phy -- set bridge br-phy datapath_type=netdev other_config:hwaddr={mac(m)} -- add-port br-phy eth0"
        ]
        bridges += [
            "add-br br-int -- set bridge br-int datapath_type=netdev fail_mode=secure other_config:disable-in-band=true"
        ]
        bridges += [
            f"add-port br-int {t.port} -- set interface {t.port} external_ids:iface-id={t.port}" for t in self.lab.on(m)
        ]
        steps = [
            "ip link set eth0 up",
            "ovs-vsctl -t 20 " + " -- ".join(bridges),
            f"ip addr add {ip(m)}/24 dev br-phy",
            "ip link set br-phy up",
        ]
        steps += [f"ovs-appctl tnl/neigh/set br-phy {ip(o)} {mac(o)}" for o in self.lab.others(m)]
        sh("; ".join(steps), namespace(m), env=env)
        return daemon(f"controller-{m}", namespace(m), "ovn-controller -vconsole:info -vsyslog:off", env)

    def sync(self):
        sh("ovn-nbctl -t 30 --wait=hv sync")

    def request(self, chassis, flags, doubly_bound):
        """Sets each server's requested-chassis, and waits until so many ports have a second one."""
        sh(
            f"ovn-nbctl -t 30 {flags} "
            + " ".join(f"-- lsp-set-options {t.port} requested-chassis={chassis(t)}" for t in self.lab.servers)
        )
        while len(sh("ovn-sbctl --bare --columns=_uuid find port_binding 'additional_chassis!=[]'").split()) != doubly_bound:
            time.sleep(0.01)

    def drain(self):
        self.request(lambda t: f"m0,m{t.target}{self.strategy}", "--wait=hv", len(self.lab.servers))
        self.sync()  # the targets' claims reach the senders in a second round
        time.sleep(SAFETY_MARGIN)
        self.switch()
        time.sleep(0.3)
        if self.options.ovn_finish == "off-first":
            self.lab.switch_off(0)
            self.controllers[0].kill()
            self.request(lambda t: f"m{t.target}", "", 0)
        else:
            self.request(lambda t: f"m{t.target}", "--wait=hv", 0)
            self.sync()
        time.sleep(SAFETY_MARGIN)


class OvnRarp(Ovn):
    """The same, with the new port blocked until the task announces itself."""

    strategy = " activation-strategy=rarp"


class Perch(System):
    """Perch with its default settings: three replicas, two routers, and tasks attached by its CNI plugin."""

    def __init__(self, lab):
        super().__init__(lab)
        lab.address_machines()
        lab.result["version"] = self.options.host_flags
        perch, servers, control = self.options.perch, ip(CONTROL), namespace(CONTROL)
        os.environ.update(PERCH_CLUSTER=os.path.abspath("cluster"), FREEZE_US=str(int(self.options.freeze_ms * 1000)))
        sh(f"{perch} keygen cluster --replicas {servers}:7400,{servers}:7401,{servers}:7402")
        for r in range(3):
            flags = f"--listen {servers}:740{r} --data-dir data{r} --runtime-dir /run/marks{r}"
            sh(f"{perch} store init {flags}", control)
            daemon(f"store{r}", control, f"{perch} store {flags}")
        for r in range(2):
            daemon(f"router{r}", control, f"{perch} router --listen {servers}:741{r}")
        wait("routers", lambda: sh(f"{perch} status", control, check=False).count(f"{servers}:741") >= 2)
        mover = f"--move-program {self.options.work}/probe" if self.options.freeze_ms else ""
        for m in lab.machines:
            daemon(
                f"host{m}",
                namespace(m),
                f"{perch} host --listen {ip(m)}:7420 --name m{m} --rack r{m} --namespaces --namespace-dir {self.directory(m)}"
                f" {mover} {self.options.host_flags}",
            )
        wait("hosts", lambda: sh(f"{perch} host list --json", control, check=False).count("\n") == len(lab.machines))
        time.sleep(0.5)
        for t in lab.tasks:
            t.address = self.attach(t, t.home, "perch0")["ips"][0]["address"].split("/")[0]
            if mover and t.target is not None:
                sh("ip -6 route add fd70:6572:6368::/64 dev perch0 metric 2", t.namespace)
                self.attach(t, t.target, "perch1", f"IP={t.address}")

    def directory(self, m):
        """With a freeze the machines share no directory, so the move program runs. It only waits, and turns the route."""
        return f"/run/perch/m{m}" if self.options.freeze_ms else "/run/perch/all"

    def attach(self, t, m, device, args=""):
        conf = dict(
            cniVersion="1.0.0",
            name="perch",
            type="perch",
            cluster=os.environ["PERCH_CLUSTER"],
            namespaceDir=self.directory(m),
            host=f"m{m}",
        )
        env = dict(
            CNI_COMMAND="ADD",
            CNI_CONTAINERID=t.namespace,
            CNI_NETNS=f"/run/netns/{t.namespace}",
            CNI_IFNAME=device,
            CNI_PATH="/none",
            CNI_ARGS=args,
        )
        return json.loads(sh(self.options.perch, namespace(m), json.dumps(conf), env))

    def drain(self):
        targets = ",".join({f"m{t.target}" for t in self.lab.servers})
        pace = f"--over {self.options.tasks / self.options.rate}s" if self.options.rate < FULL_RATE else ""
        sh(f"{self.options.perch} drain m0 --to {targets} {pace}", namespace(CONTROL))


class Wireguard(System):
    """wireguard-go: one device for each machine, at its default MTU, and a routed veth for each task. It cannot drain."""

    def __init__(self, lab):
        super().__init__(lab)
        lab.address_machines()
        mtu = self.options.mtu - 80
        keys = [self.key_pair() for _ in lab.machines]
        for m in lab.machines:
            sh(
                "cd /proc/sys/net/ipv6/conf; echo 0 >default/disable_ipv6; echo 0 >default/accept_dad; echo 1 >all/forwarding",
                namespace(m),
            )
            daemon(f"wg{m}", namespace(m), f"{self.options.wireguard} --foreground wg{m}")
            self.configure(
                f"wg{m}",
                f"private_key={keys[m][0]}",
                "listen_port=51820",
                f"public_key={keys[1 - m][1]}",
                f"endpoint={ip(1 - m)}:51820",
                "allowed_ip=fd00::/64",
            )
            batch(namespace(m), [f"link set wg{m} mtu {mtu} txqueuelen 4096 up", f"route add fd00::/64 dev wg{m}"])
            for t in lab.on(m):
                veth = [
                    f"link add {t.port} mtu {mtu} type veth peer eth0 mtu {mtu} netns {t.namespace}",
                    f"link set {t.port} up",
                ]
                batch(
                    namespace(m), veth + [f"addr add fe80::1/64 dev {t.port} nodad", f"route add {t.address} dev {t.port}"]
                )
                sh("cd /proc/sys/net/ipv6/conf/eth0; echo 0 >accept_dad; echo 0 >disable_ipv6", t.namespace)
                batch(
                    t.namespace,
                    [
                        "link set eth0 up",
                        f"addr add {t.address}/128 dev eth0 nodad",
                        "route add fd00::/64 via fe80::1 dev eth0",
                    ],
                )
        time.sleep(1.1)

    @staticmethod
    def key_pair():
        private = subprocess.check_output("openssl genpkey -algorithm X25519 -outform DER".split())
        public = subprocess.check_output("openssl pkey -inform DER -pubout -outform DER".split(), input=private)
        return private[-32:].hex(), public[-32:].hex()

    @staticmethod
    def configure(device, *settings):
        path = f"/run/wireguard/{device}.sock"
        wait("wireguard", lambda: os.path.exists(path))
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(path)
            control.sendall("\n".join(["set=1", *settings, "", ""]).encode())
            answer = control.recv(99)
        if not answer.startswith(b"errno=0"):
            raise SystemExit(f"{device} answered {answer}")


SYSTEMS = {
    "perch": Perch,
    "evpn": Evpn,
    "evpn-mesh": EvpnMesh,
    "ovn": Ovn,
    "ovn-rarp": OvnRarp,
    "flood": Vxlan,
    "wireguard": Wireguard,
}
