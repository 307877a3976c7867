"""A trial of test_placement.py, which must run under ISOLATION_COMMAND.

Usage: python3 -m faults.cut_off_manager DIRECTORY
Cuts a follower off from the other managers, and prints the first status that shows it.
"""

import json
import shutil
import sys
from pathlib import Path
from typing import Any

from faults.hosts import Configuration, IsolatedCluster
from harness.etcd import MANAGERS
from harness.process import wait_until


def main() -> None:
    cluster = IsolatedCluster(Path(sys.argv[1]), Configuration(2, False, "mixed"))
    cluster.add_servers(2, *(f"--manager={cluster.network.addresses[name]}" for name in MANAGERS))
    cluster.start(*MANAGERS)
    cluster.wait_until_health()
    index = [manager["state"] for manager in cluster.get_status()["managers"]].index("up")
    follower = MANAGERS[index]
    others = [name for name in MANAGERS if name != follower]
    links = [link for name in others for link in ((follower, name), (name, follower))]
    cluster.network.drop_packets("peers", links)

    def get_changed_status() -> Any:
        status = cluster.get_status()
        return status if status["managers"][index]["state"] != "up" else None

    print(json.dumps(wait_until(get_changed_status, "the follower's state has changed")))
    cluster.kill(*MANAGERS)
    shutil.rmtree(cluster.directory, ignore_errors=True)


if __name__ == "__main__":
    main()
