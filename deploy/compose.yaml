# Three nodes on one machine, with TLS and passwords. In this folder:
#
#   docker compose up --build --detach
#   docker compose exec node0 harbor status
#
# It is for trying Harbor out: the nodes share a disk, and one volume holds all their keys. docs/deploy.md has the rest.
# For a store, give `harbor init` --stores, and mount one further volume in every node, at /var/lib/harbor/store-0-0.

name: harbor

x-node: &node
  build: &build { context: .., dockerfile: deploy/Dockerfile }
  depends_on: { init: { condition: service_completed_successfully } }
  restart: on-failure
  # On SIGTERM a node finishes its open transactions, and hands over its roles.
  stop_grace_period: 30s
  healthcheck:
    test: [CMD, curl, --fail, --silent, --cacert, /etc/harbor/tls/ca.pem, "https://localhost:9379/ready"]
    interval: 5s

services:
  # Makes the cluster file, the certificates and the passwords, and founds the cluster: all only the first time.
  init:
    build: *build
    command:
      - sh
      - -ec
      - |
        test -f /etc/harbor/cluster.toml && exit
        harbor init --dir /etc/harbor --data-dir /var/lib/harbor --hosts node0,node1,node2
        harbor found --config /etc/harbor/cluster.toml --id 0,1,2
    volumes:
      - files:/etc/harbor
      - data0:/var/lib/harbor/node-0
      - data1:/var/lib/harbor/node-1
      - data2:/var/lib/harbor/node-2

  node0:
    <<: *node
    command: [harbor, node, --config, /etc/harbor/cluster.toml, --id, "0"]
    volumes: ["files:/etc/harbor", "data0:/var/lib/harbor/node-0"]
    ports: ["127.0.0.1:6380:6379", "127.0.0.1:9380:9379"]

  node1:
    <<: *node
    command: [harbor, node, --config, /etc/harbor/cluster.toml, --id, "1"]
    volumes: ["files:/etc/harbor", "data1:/var/lib/harbor/node-1"]
    ports: ["127.0.0.1:6381:6379", "127.0.0.1:9381:9379"]

  node2:
    <<: *node
    command: [harbor, node, --config, /etc/harbor/cluster.toml, --id, "2"]
    volumes: ["files:/etc/harbor", "data2:/var/lib/harbor/node-2"]
    ports: ["127.0.0.1:6382:6379", "127.0.0.1:9382:9379"]

volumes: { files: {}, data0: {}, data1: {}, data2: {} }
