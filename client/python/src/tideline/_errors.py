from collections.abc import Mapping
from typing import Any


class TidelineError(Exception):
    """A call that did not succeed. The reasons are those of docs/http.md."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class Refused(TidelineError):
    """The call changed nothing, and never will."""


class Unknown(TidelineError):
    """The append may be in the log, or may get there yet."""


class ConditionFailed(Refused):
    """A stream does not end where the append expected."""

    stream: str
    next_offset: int


def error_of(problem: Mapping[str, Any]) -> TidelineError:
    reason, detail = problem["reason"], problem["detail"]
    if problem["outcome"] != "refused":
        return Unknown(reason, detail)
    if reason != "condition_failed":
        return Refused(reason, detail)
    failed = ConditionFailed(reason, detail)
    failed.stream, failed.next_offset = problem["stream"], problem["next_offset"]
    return failed
