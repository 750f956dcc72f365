"""The Tieline client for asyncio."""

from tieline.client import Client, IngestResult, TielineError
from tieline.subscription import Subscription, View

__all__ = ["Client", "IngestResult", "Subscription", "TielineError", "View"]
