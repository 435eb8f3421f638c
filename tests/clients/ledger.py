"""What the flows report, and the checks on it."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass


@dataclass(frozen=True)
class Event:
    library: str
    at: float
    kind: str
    key: str = ""
    token: str = ""
    detail: str = ""
    worker: int = 0


def holders(events: Iterable[Event]) -> dict[str, set[str]]:
    """The tokens that were told that they hold each key."""
    tokens: dict[str, set[str]] = {}
    for event in events:
        if event.kind == "held":
            tokens.setdefault(event.key, set()).add(event.token)
    return tokens


def audit(events: list[Event], stored: dict[str, str | None]) -> list[str]:
    """Every violation, given what the cluster stores at the end under each held key."""
    problems = [f"{event.library}: {event.detail}" for event in events if event.kind == "wrong"]
    for key, tokens in holders(events).items():
        if len(tokens) > 1:
            problems.append(f"{key} was held by each of {sorted(tokens)}")
        elif stored[key] not in tokens:
            problems.append(f"{key} was held by {tokens}, but now has {stored[key]}")
    return problems


def errors(events: Iterable[Event]) -> list[str]:
    return [f"{event.library}: {event.detail}" for event in events if event.kind == "error"]


def recovered_at(
    events: list[Event], since: float, was_affected: Callable[[str], bool]
) -> float | None:
    """When one library first sold on an affected key, after `since` and after its last error,
    plus the longest that any of its workers then waited before it had done so too."""
    healthy_from = max([since, *(event.at for event in events if event.kind == "error")])
    sales = [event for event in events if event.kind == "sold"]
    affected = (sale.at for sale in sales if sale.at > healthy_from and was_affected(sale.key))
    first = next(affected, None)
    if first is None:
        return None
    # A worker that only happens to choose other keys for a while is not waiting.
    last_sale, longest_wait = {sale.worker: first for sale in sales}, 0.0
    for sale in sales:
        if sale.at >= first and sale.worker in last_sale:
            longest_wait = max(longest_wait, sale.at - last_sale.pop(sale.worker))
            if not was_affected(sale.key):
                last_sale[sale.worker] = sale.at
    return None if last_sale else first + longest_wait
