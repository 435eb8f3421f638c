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
    """When every worker had sold on an affected key, after `since` and after the last error."""
    healthy_from = max([since, *(event.at for event in events if event.kind == "error")])
    sales = [event for event in events if event.kind == "sold"]
    waiting = {sale.worker for sale in sales}
    for sale in sales:
        if sale.at > healthy_from and was_affected(sale.key):
            waiting.discard(sale.worker)
            if not waiting:
                return sale.at
    return None
