# Three replicas on one host, for a trial. docs/install.md has the steps.
x-replica: &replica
  image: ${TIDELINE_IMAGE:-tideline:0.3.0}
  # A replica exits with 3 if another may have taken its place, and must then stay down. Docker cannot tell that from a crash.
  restart: "no"
  stop_grace_period: 15s
  read_only: true
  cap_drop: [ALL]
  ulimits: {nofile: 262144}

# A replica gets only its own files, since tideline-setup also has the authority's key and the admin's password.
# The host's /dev/shm holds the memory marks, since a container's own is lost at each restart, which then counts as a reboot.
services:
  tideline-1:
    <<: *replica
    command: [serve, --config, /etc/tideline/node-1.toml]
    volumes:
      - ./tideline-setup/node-1.toml:/etc/tideline/node-1.toml:ro
      - ./tideline-setup/node-1.crt:/etc/tideline/node-1.crt:ro
      - ./tideline-setup/node-1.key:/etc/tideline/node-1.key:ro
      - ./tideline-setup/ca.crt:/etc/tideline/ca.crt:ro
      - ./tideline-setup/users.toml:/etc/tideline/users.toml:ro
      - data-1:/var/lib/tideline
      - anchor-1:/var/lib/tideline-anchor
      - /dev/shm:/run/tideline
  tideline-2:
    <<: *replica
    command: [serve, --config, /etc/tideline/node-2.toml]
    volumes:
      - ./tideline-setup/node-2.toml:/etc/tideline/node-2.toml:ro
      - ./tideline-setup/node-2.crt:/etc/tideline/node-2.crt:ro
      - ./tideline-setup/node-2.key:/etc/tideline/node-2.key:ro
      - ./tideline-setup/ca.crt:/etc/tideline/ca.crt:ro
      - ./tideline-setup/users.toml:/etc/tideline/users.toml:ro
      - data-2:/var/lib/tideline
      - anchor-2:/var/lib/tideline-anchor
      - /dev/shm:/run/tideline
  tideline-3:
    <<: *replica
    command: [serve, --config, /etc/tideline/node-3.toml]
    volumes:
      - ./tideline-setup/node-3.toml:/etc/tideline/node-3.toml:ro
      - ./tideline-setup/node-3.crt:/etc/tideline/node-3.crt:ro
      - ./tideline-setup/node-3.key:/etc/tideline/node-3.key:ro
      - ./tideline-setup/ca.crt:/etc/tideline/ca.crt:ro
      - ./tideline-setup/users.toml:/etc/tideline/users.toml:ro
      - data-3:/var/lib/tideline
      - anchor-3:/var/lib/tideline-anchor
      - /dev/shm:/run/tideline

  # Kafka's clients dial tideline-kafka:9092. With their default timeouts they would otherwise wait 20 to 60 s for a silent replica.
  tideline-kafka:
    image: ${HAPROXY_IMAGE:-haproxy:2.6-alpine}
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    ulimits: {nofile: 32768}
    environment: {TIDELINE_FOLLOW_DNS: "1"}
    volumes:
      - ./tideline-setup/haproxy.cfg:/usr/local/etc/haproxy/haproxy.cfg:ro

  # The command line, inside the replicas' network: docker compose run --rm cli status
  cli:
    image: ${TIDELINE_IMAGE:-tideline:0.3.0}
    profiles: [tools]
    volumes:
      - ./tideline-setup/ca.crt:/etc/tideline/ca.crt:ro
      - ./tideline-setup/admin.password:/etc/tideline/admin.password:ro
    environment:
      TIDELINE_ADDR: tideline-1:7100,tideline-2:7100,tideline-3:7100
      TIDELINE_CA: /etc/tideline/ca.crt
      TIDELINE_USER: admin
      TIDELINE_PASSWORD_FILE: /etc/tideline/admin.password

volumes: {data-1: {}, data-2: {}, data-3: {}, anchor-1: {}, anchor-2: {}, anchor-3: {}}
