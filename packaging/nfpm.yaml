# packaging/build runs this in a directory that holds the binary, the completions and copies of the rest.
name: perch
arch: ${GOARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: The Perch authors <perch@perch.example>
description: |
  permanent addresses for tasks that move between machines
  One binary runs the mapping store, the routers and the host agent,
  and the commands that operate a cluster.
depends: [passwd]
umask: 0o022
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
contents:
  - {src: perch, dst: /usr/bin/perch}
  - {src: perch, dst: /usr/bin/perch-runc, type: symlink}
  - {src: ../../bin/perch, dst: /usr/libexec/netavark/perch-netavark, type: symlink}
  - {src: etc/*.yaml, dst: /usr/share/perch/etc/}
  - {src: systemd/*.service, dst: /lib/systemd/system/}
  - {src: systemd/perch.slice, dst: /lib/systemd/system/}
  - {src: systemd/scopes.conf, dst: /lib/systemd/system/libpod-.scope.d/perch.conf}
  - {src: systemd/scopes.conf, dst: /lib/systemd/system/cri-containerd-.scope.d/perch.conf}
  - {src: systemd/namespaces.conf, dst: /usr/share/perch/}
  - {src: sysctl.conf, dst: /usr/lib/sysctl.d/10-perch.conf}
  - {src: perch.bash, dst: /usr/share/bash-completion/completions/perch}
  - {src: perch.zsh, dst: /usr/share/zsh/vendor-completions/_perch}
  - {src: perch.fish, dst: /usr/share/fish/vendor_completions.d/perch.fish}
  - {src: monitoring/alerts.yaml, dst: /usr/share/perch/monitoring/}
  - {src: monitoring/dashboard.json, dst: /usr/share/perch/monitoring/}
  - {src: README.md, dst: /usr/share/doc/perch/README.md}
  - {src: docs, dst: /usr/share/doc/perch/docs, type: tree}
  - {src: copyright, dst: /usr/share/doc/perch/copyright}
  - {src: changelog.gz, dst: /usr/share/doc/perch/changelog.gz}
