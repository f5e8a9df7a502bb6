"""A run of calls with one outcome."""
from typing import Any

from ._native import BatchScope
from .failures import OUTCOMES, successful


class Batch(BatchScope):
    """Only a `with` opens one, so none is left open. Its end raises the Failure if there is one,
    even if the same was caught inside. Any other exception abandons the batch, on all ranks.
    """

    def __init__(self, communicator: Any, claimed: tuple[Any, ...]) -> None:
        super().__init__(communicator, claimed, successful, OUTCOMES)
