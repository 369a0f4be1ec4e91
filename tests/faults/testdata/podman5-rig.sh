# Sourced after apart.sh by the scripts that need Podman 5 with netavark. PODMAN5 names the directory that this fills:
#   micromamba create -p DIR -c conda-forge podman netavark
[ -n "${PODMAN5:-}" ] && [ -x "$PODMAN5/lib/podman/netavark" ] || die "PODMAN5 must name a directory with conda-forge's podman and netavark"
mount --bind "$PODMAN5" /mnt || die "a place for Podman" # since each machine has its own /tmp
export CONTAINERS_CONF=/etc/containers/containers.conf PODMAN_IGNORE_CGROUPSV1_WARNING=1
mkdir podman5; ln -s "$PODMAN5/bin/podman" podman5; PATH=$T/podman5:$PATH

# podman_on HOST...: as in apart.sh, but the network "perch" is of perch-netavark.
podman_on() {
	local m tool
	mkdir -p image/{bin,tmp,etc} plugins && cp "$(command -v busybox)" image/bin || die "it needs busybox"
	ln -s "$PERCH" plugins/perch-netavark; ln -s "$PERCH" plugins/perch-runc; ln -s "$(command -v runc)" plugins/runc
	for tool in $(busybox --list); do ln -s busybox "image/bin/$tool"; done
	tar -cf image.tar -C image . || die "the image"
	for m; do
		cp -r /etc/containers "$m/etc"; on "$m" mount --bind "$m/etc" /etc/containers; own_cgroups "$m"
		on "$m" mount --mkdir --bind /mnt "$PODMAN5"
		printf '[storage]\ndriver = "overlay"\nrunroot = "/run/containers/storage"\ngraphroot = "/var/lib/containers/storage"\n' >"$m/etc/storage.conf"
		cat >"$m/etc/containers.conf" <<-END
			[containers]
			default_ulimits = ['nofile=1024:1024', 'nproc=1024:1024']
			log_driver = 'k8s-file'
			[engine]
			runtime = 'runc'
			cgroup_manager = 'cgroupfs'
			events_logger = 'none'
			conmon_path = ['$PODMAN5/bin/conmon']
			helper_binaries_dir = ['$PODMAN5/lib/podman', '/usr/libexec/podman', '/usr/bin']
			[engine.runtimes]
			runc = ['$T/plugins/perch-runc']
			[network]
			network_backend = 'netavark'
			network_config_dir = '/etc/containers/networks'
			netavark_plugin_dirs = ['$T/plugins']
		END
		pod "$m" network create --driver perch-netavark --opt "cluster=$PERCH_CLUSTER" --opt "namespaceDir=/run/$m/perch" perch >&2 &&
			pod "$m" import ${IMAGE_FLAGS:-} image.tar box >&2 || die "Podman on $m"
	done
	PODS=("$@")
}
