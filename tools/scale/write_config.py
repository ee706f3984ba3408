"""Prints one node's configuration. Each line of the topology is: SITE NODE HOST FIRST_PORT.

A node serves clients, peers and HTTP on three consecutive ports. The first site is active.
"""

import argparse
import json
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, required=True)
    parser.add_argument("--node", required=True)
    parser.add_argument("--data-directory", required=True)
    parser.add_argument("--listen-host", default="127.0.0.1")
    parser.add_argument("--partitions", type=int, default=128)
    options = parser.parse_args()
    rows = [line.split() for line in options.topology.read_text().splitlines()]
    local_row = next((row for row in rows if row[1] == options.node), None)
    if local_row is None:
        parser.error(f"{options.topology} has no node {options.node}")
    nodes_by_site: dict[str, list[dict[str, str]]] = {}
    for site, name, host, first_port in rows:
        node = {"name": name, "peer-address": f"{host}:{int(first_port) + 1}"}
        nodes_by_site.setdefault(site, []).append(node)
    config = {
        "deployment": "scale",
        "site": local_row[0],
        "node": options.node,
        "data-directory": options.data_directory,
        "partitions": options.partitions,
        "listen": {
            listener: f"{options.listen_host}:{int(local_row[3]) + offset}"
            for offset, listener in enumerate(("client", "peer", "http"))
        },
        "namespaces": [{"name": "default", "active-site": rows[0][0]}],
        "sites": [{"name": site, "nodes": nodes} for site, nodes in nodes_by_site.items()],
    }
    print(json.dumps(config, indent=2))


if __name__ == "__main__":
    main()
