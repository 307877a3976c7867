"""Single faults. Each gets a server and a severity in percent, which some of them ignore."""

from collections.abc import Callable

from link_scenarios.cluster import Cluster, Host

# Returns the capacity that the fault removes, in servers.
Fault = Callable[[Cluster, Host, float], float]


def kill_server(_cluster: Cluster, server: Host, _percent: float) -> float:
    server.kill_node()
    return 1


def cut_server_power(cluster: Cluster, server: Host, _percent: float) -> float:
    cluster.cut_power([server])
    return 1


def cut_rack_power(cluster: Cluster, server: Host, _percent: float) -> float:
    rack = [host for host in cluster.servers if host.rack == server.rack]
    cluster.cut_power(rack)
    return len(rack)


def cut_leader_power(cluster: Cluster, _server: Host, _percent: float) -> float:
    leader = cluster.find_leader()
    assert leader, "no manager leads"
    cluster.cut_power([leader])
    return 0


def drop_server_packets(cluster: Cluster, server: Host, percent: float) -> float:
    cluster.drop_packets([server], cluster.list_other_hosts([server]), percent)
    return 1


def drop_partner_packets(cluster: Cluster, server: Host, percent: float) -> float:
    partner = next(host for host in cluster.servers if host.rack != server.rack)
    cluster.drop_packets([server], [partner], percent)
    return 0


def drop_client_packets(cluster: Cluster, server: Host, percent: float) -> float:
    cluster.drop_packets([server], [cluster.client], percent)
    return 1


def limit_server_link(cluster: Cluster, server: Host, percent: float) -> float:
    server.limit_link(cluster.options.link_megabits * percent / 100)
    return 1 - percent / 100


FAULTS: dict[str, Fault] = {
    "server_kill": kill_server,
    "server_power": cut_server_power,
    "rack_power": cut_rack_power,
    "leader_power": cut_leader_power,
    "server_loss": drop_server_packets,
    "partner_loss": drop_partner_packets,
    "client_loss": drop_client_packets,
    "slow_link": limit_server_link,
}
