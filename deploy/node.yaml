# Three sites of three nodes. Every machine uses this file, and names itself in the environment:
#   ANABRANCH_SITE=east ANABRANCH_NODE=east-1
# After the first start of a site's nodes, found the site once:
#   anabranch site init east --address east-1.example.com:7233
# docs/configuration.md describes the keys, and docs/deployment.md the set-up.
deployment: production
data-directory: /var/lib/anabranch
# Never changes. With 512, a site can grow to 100 nodes.
partitions: 512
replicas: 3

listen:
  client: 0.0.0.0:7233
  peer: 0.0.0.0:7234
  http: 0.0.0.0:7235

namespaces:
  - {name: default, active-site: east}

resources:
  store-memory: 2GiB

security:
  # Paths are relative to this file.
  client-tls:
    certificate-file: tls/certificate.pem
    key-file: tls/key.pem
  peer-tls:
    certificate-file: tls/certificate.pem
    key-file: tls/key.pem
    ca-file: tls/ca.pem
  # Add the entries that `anabranch security create-api-key` prints.
  api-keys:

log:
  format: json

sites:
  - name: east
    nodes:
      - {name: east-1, peer-address: east-1.example.com:7234, zone: a}
      - {name: east-2, peer-address: east-2.example.com:7234, zone: b}
      - {name: east-3, peer-address: east-3.example.com:7234, zone: c}
  - name: central
    nodes:
      - {name: central-1, peer-address: central-1.example.com:7234, zone: a}
      - {name: central-2, peer-address: central-2.example.com:7234, zone: b}
      - {name: central-3, peer-address: central-3.example.com:7234, zone: c}
  - name: west
    nodes:
      - {name: west-1, peer-address: west-1.example.com:7234, zone: a}
      - {name: west-2, peer-address: west-2.example.com:7234, zone: b}
      - {name: west-3, peer-address: west-3.example.com:7234, zone: c}
