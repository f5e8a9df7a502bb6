"""A run of calls with one outcome."""
from types import TracebackType
from typing import Any, Optional

from .failures import successful


class Batch:
    """Only a `with` opens one, so none is left open. Its end raises the Failure if there is one,
    even if the same was caught inside. Any other exception abandons the batch, on all ranks.
    """

    def __init__(self, communicator: Any) -> None:
        self._communicator = communicator
        self._open: Any = None
        self.outcome: Any = None  # Once it has succeeded.

    def __enter__(self) -> "Batch":
        self._open = self._communicator.begin_batch()
        self.outcome = None
        return self

    def __exit__(self, kind: Optional[type], error: Optional[BaseException],
                 traceback: Optional[TracebackType]) -> None:
        try:
            if error is None:
                self.outcome = successful(self._communicator.end_batch(self._open))
        finally:
            self._open.drop()
