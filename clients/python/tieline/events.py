"""The pages of the event log."""

from dataclasses import dataclass, fields
from typing import Any, Mapping, Sequence


@dataclass(frozen=True)
class RecordedEvent:
    id: str
    type: str
    view: str
    parent: str | None
    site: str
    unix_ms: int
    recorded_unix_ms: int
    value: Mapping[str, int | bool | str]


@dataclass(frozen=True)
class EventPage:
    events: Sequence[RecordedEvent]
    next_cursor: str
    has_more: bool
    gap: bool  # Events after the request's cursor may have expired or been rolled back.
    unreachable_sites: Sequence[str]  # Their events are on later pages.

    @staticmethod
    def parse_reply(reply: Mapping[str, Any]) -> "EventPage":
        names = [field.name for field in fields(RecordedEvent)]
        events = [RecordedEvent(**{name: event[name] for name in names}) for event in reply["events"]]
        return EventPage(events, reply["next_cursor"], reply["has_more"], reply["gap"], reply["unreachable_sites"])
