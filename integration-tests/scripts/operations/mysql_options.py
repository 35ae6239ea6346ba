"""Adds an entry to mysql_options in cluster.yaml."""

from lib.harness import Cluster


def add_mysql_option(cluster: Cluster, name: str, value: str) -> bool:
    """Return whether `check-config` accepts the option. A refused option is removed again."""
    config_file = cluster.directory / "cluster.yaml"
    config = config_file.read_text()
    config_file.write_text(
        config.replace("mysql_options:\n", f"mysql_options:\n  {name}: '{value}'\n")
    )
    is_accepted = cluster.spawn_launcher("check-config", "--config", config_file).wait() == 0
    if not is_accepted:
        config_file.write_text(config)
    return is_accepted
