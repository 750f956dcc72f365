"""The Tieline client for asyncio."""

from tieline.client import Client, IngestResult
from tieline.subscription import Subscription, View
from tieline.transport import TielineError, UnavailableError

__all__ = ["Client", "IngestResult", "Subscription", "TielineError", "UnavailableError", "View"]
