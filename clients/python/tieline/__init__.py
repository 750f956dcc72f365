"""The Tieline client for asyncio."""

from tieline.client import Client, IngestResult
from tieline.events import EventPage, RecordedEvent
from tieline.subscription import Subscription, View
from tieline.transport import TielineError, UnavailableError

__all__ = [
    "Client", "EventPage", "IngestResult", "RecordedEvent", "Subscription", "TielineError", "UnavailableError", "View"
]
