name: tideline
version: ${VERSION}
arch: ${GOARCH}
section: database
maintainer: The Tideline maintainers
description: One ordered, replicated, append-only log
depends: [systemd]
contents:
  - {src: "${PROGRAM}", dst: /usr/bin/tideline, expand: true}
  - {src: deploy/tideline@.service, dst: /lib/systemd/system/tideline@.service}
  - {src: deploy/debian/tideline.sysusers, dst: /usr/lib/sysusers.d/tideline.conf}
  - {src: deploy/debian/tideline.tmpfiles, dst: /usr/lib/tmpfiles.d/tideline.conf}
  - {src: deploy/restart-one, dst: /usr/share/tideline/restart-one}
  - {src: deploy/alerts.yml, dst: /usr/share/tideline/alerts.yml}
  - {src: deploy/dashboard.json, dst: /usr/share/tideline/dashboard.json}
  - {src: "${MANUAL}", dst: /usr/share/doc/tideline, type: tree, expand: true}
scripts:
  postinstall: deploy/debian/postinst
