"""The client of Tideline. Client blocks, and AsyncClient is for asyncio. See docs/clients.md."""

from ._async import AsyncClient, AsyncProducer
from ._blocking import Client, Producer
from ._errors import ConditionFailed, Refused, TidelineError, Unknown
from ._model import Entry, Query, Receipt, Record, Removal

__all__ = [
    "AsyncClient",
    "AsyncProducer",
    "Client",
    "ConditionFailed",
    "Entry",
    "Producer",
    "Query",
    "Receipt",
    "Record",
    "Refused",
    "Removal",
    "TidelineError",
    "Unknown",
]
