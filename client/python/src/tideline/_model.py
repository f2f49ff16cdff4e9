from base64 import b64decode
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any

Data = bytes | bytearray | memoryview | str | None
Json = dict[str, Any]
Parameters = list[tuple[str, str]]


@dataclass(slots=True)
class Record:
    """What to append. Give a stream, or a topic, whose partition is chosen by the key. Text is saved as UTF-8."""

    stream: str = ""
    value: Data = None
    _: KW_ONLY
    key: Data = None
    headers: Mapping[str, Data] | Sequence[tuple[str, Data]] = ()
    time: int | None = None
    """Milliseconds since 1970. The default is when a node takes the append."""
    topic: str | None = None
    partition: int | None = None


@dataclass(slots=True)
class Entry:
    """A record that has been saved. Its index is its place in the log, and its offset that in its stream."""

    index: int
    stream: str
    offset: int
    time: int
    key: bytes | None
    value: bytes | None
    headers: list[tuple[str, bytes | None]]

    @property
    def text(self) -> str:
        """The value as UTF-8, or the empty string if it is null."""
        return (self.value or b"").decode()


@dataclass(frozen=True, slots=True)
class Receipt:
    """The place of an append's first entry. The others have the indexes that follow."""

    index: int
    offset: int


@dataclass(frozen=True, slots=True)
class Removal:
    """Indexes, from start up to until, among which a read passed over removed entries. The stream may not be known."""

    stream: str | None
    start: int
    until: int


@dataclass(frozen=True, slots=True)
class Query:
    """What to read. With no streams, topics or prefix it is the whole log, and with no start it begins at the oldest entry."""

    streams: str | Sequence[str] | None = None
    _: KW_ONLY
    topics: str | Sequence[str] | None = None
    partitions: Sequence[int] | None = None
    prefix: str | None = None
    from_index: int | None = None
    from_offset: int | None = None
    from_time: int | None = None
    from_end: bool = False
    linearizable: bool = False
    """Include every append that was acknowledged before the read began."""
    on_removed: Callable[[Removal], object] | None = None
    """Pass over removed entries, and tell this of them. Without it, a read that would miss one is refused as gone."""


Page = list[Entry | Removal]


def as_query(query: Query | str) -> Query:
    if not isinstance(query, Query | str):
        raise TypeError(f"give a Query or one stream's name, and not {query!r}")
    return Query(query) if isinstance(query, str) else query


def parameters_of(query: Query) -> Parameters:
    parameters: Parameters = []
    for name, given in (("stream", query.streams), ("topic", query.topics), ("partition", query.partitions)):
        values = [given] if isinstance(given, str) else list(given or ())
        if given is not None and not values:
            raise ValueError(f"the query has an empty list of {name}s: leave it out to read them all")
        if name != "partition" and not all(isinstance(value, str) for value in values):
            raise TypeError(f"a {name}'s name is a str, unlike those of {given!r}")
        parameters += [(name, str(value)) for value in values]
    single = {
        "prefix": query.prefix,
        "from": query.from_index,
        "from_offset": query.from_offset,
        "from_time": query.from_time,
        "from_end": query.from_end or None,
        "linearizable": query.linearizable or None,
        "skip_removed": query.on_removed is not None or None,
    }
    return parameters + [(name, str(value)) for name, value in single.items() if value is not None]


def entries_of(page: Page, query: Query) -> Iterator[Entry]:
    """Runs in the caller's own thread or task, so on_removed may use the client."""
    for item in page:
        if isinstance(item, Entry):
            yield item
        elif query.on_removed:
            query.on_removed(item)


def _bytes(data: Data) -> bytes | None:
    if data is None or type(data) is bytes:
        return data
    # A copy, since the caller may change a buffer before it is sent. Unlike bytes, memoryview takes no number for a length.
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


def encode(record: Record) -> tuple[Json, int]:
    """Returns the record's fields for an append, and somewhat more than the bytes that it takes there."""
    if not isinstance(record, Record):
        raise TypeError(f"expected a Record, and not a {type(record).__name__}")
    framing = 128
    value = _bytes(record.value)
    fields: Json = {"stream": record.stream, "value": value}
    size = framing + len(record.stream) + len(value or b"")
    if record.key is not None:
        fields["key"] = key = _bytes(record.key)
        size += len(key or b"")
    if record.headers:
        pairs = record.headers.items() if isinstance(record.headers, Mapping) else record.headers
        headers = [(name, _bytes(data)) for name, data in pairs]
        fields["headers"] = [{"name": name, "value": data} for name, data in headers]
        size += sum(framing + len(name) + len(data or b"") for name, data in headers)
    if record.time is not None:
        fields["time"] = record.time
    if record.topic is not None:
        fields["topic"] = record.topic
        size += len(record.topic)
    if record.partition is not None:
        fields["partition"] = record.partition
    return fields, size


def _field(fields: Json, name: str) -> bytes | None:
    if name in fields:
        return str.encode(fields[name])
    return b64decode(fields[name + "_base64"]) if name + "_base64" in fields else None


def decode_entry(fields: Json) -> Entry:
    headers = [(header["name"], _field(header, "value")) for header in fields.get("headers", ())]
    key, value = _field(fields, "key"), _field(fields, "value")
    return Entry(fields["index"], fields["stream"], fields["offset"], fields["time"], key, value, headers)


def decode_removal(fields: Json) -> Removal:
    return Removal(fields.get("stream"), fields["from"], fields["until"])
