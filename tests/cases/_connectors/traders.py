"""Sets up a trader whose token has a maximum power."""

from cluster import Cluster

TRADER_PROFILE = "trader.yaml"


def start_restricted_fleet(cluster: Cluster) -> None:
    """Starts two sites in each of north/g0 and north/g1, and creates a token for north with a maximum of 100 kW."""
    paths_by_site = {f"site-{index}": f"north/g{index % 2}" for index in range(4)}
    cluster.import_sites(paths_by_site)
    cluster.start_sites(list(paths_by_site))
    options = ("--role", "trader", "--scope", "north", "--max-power", "100kW", "--output", TRADER_PROFILE)
    cluster.run_setup_command("tokens", "create", "trader", *options)


def place_trader_order(cluster: Cluster, *arguments: str) -> None:
    cluster.run_setup_command("orders", "place", "--scope", "north", "--profile", TRADER_PROFILE, *arguments)


def get_order_state(cluster: Cluster, order_id: int) -> str:
    return cluster.get_json(f"/v1/orders/{order_id}")["state"]
