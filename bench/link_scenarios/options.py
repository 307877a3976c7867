"""The parameters of a scenario."""

import dataclasses


@dataclasses.dataclass
class Options:
    servers: int = 16
    racks: int = 4
    mounts: int = 16
    ranks: int = 64
    records_per_rank: int = 534
    list_length: int = 178  # 0 is one record in flight.
    link_megabits: float = 200  # Of each server, in each direction.
    queue_kib: int = 1024  # Of each link.
    gso_segments: int = 7  # A loss rule drops this many packets at a time.
    capacity_mib: int = 2048
    grace_seconds: int = 30  # The managers' backfill_grace_period
    fault_fraction: float = 0.3  # The time of the fault, as a fraction of the ideal time.
    percent: float = 0  # Of the packets that are lost, or of the speed that remains.
    rounds: int = 1
    retained_checkpoints: int = 4
    fault_probability: float = 1 / 3  # In each round of `rotation`
    restore_interval: int = 1  # Of the rounds of `rotation` that have no fault
    seed: int = 1
    log_directory: str = ""  # Receives a copy of the nodes' logs.

    def apply_overrides(self, text: str) -> None:
        """`text` has the form NAME=VALUE,NAME=VALUE."""
        types = {field.name: field.type for field in dataclasses.fields(self)}
        for item in filter(None, text.split(",")):
            name, _, value = item.partition("=")
            if not callable(parse_value := types.get(name)):
                raise ValueError(f"unknown option {name!r}; expected one of {list(types)}")
            setattr(self, name, parse_value(value))
