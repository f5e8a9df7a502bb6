"""What compression promises beside the results, which the other checks judge."""

import dataclasses
from collections.abc import Iterator

from record import Record


def every_packet_decodes(record: Record) -> Iterator[str]:
    """One that does not is sent again raw, which would hide a coder's bug from every other check."""
    yield from (line for line in record.lines["logged"] if "did not decode" in line)


def raw_when_told(record: Record) -> Iterator[str]:
    settings = record.scenario.settings
    if settings.get("compress") == "off" or settings.get("encrypt") == "true":
        yield from (f"{call} came after compression" for call in record.returned() if call.result["compressed"])


def _fail_to_decode(record: Record) -> None:
    record.lines["logged"].append("a compressed packet crossed its links intact but did not decode")


def _compress_under_encryption(record: Record) -> None:
    record.scenario = dataclasses.replace(record.scenario, settings={"encrypt": "true"})
    next(iter(record.returned())).result["compressed"] = 1


CHECKS = (every_packet_decodes, raw_when_told)
FORGERIES = ((every_packet_decodes, _fail_to_decode), (raw_when_told, _compress_under_encryption))
