"""MITgcm's parameter files, read as it reads them (open_copy_data_file.F, and then Fortran's READ).

It keeps 200 characters of each line, and drops those that begin with #. Fortran passes over all before a group's
name. Within the group the last assignment counts, and names are of any case. Debian has no such parser for Python.
"""
from __future__ import annotations

import dataclasses
import re
from typing import Iterable, Mapping

from .attempt import Refusal

LONGEST_LINE = 200
TOKEN = re.compile(r"""
    (?P<blank>[ \t\r\n]+|![^\n]*)
  | (?P<end>[/&$])
  | (?P<name>[a-z]\w*)[ \t\r\n]*(?:\((?P<index>[^()=]*)\)[ \t]*(?:\([^()=]*\))?[ \t\r\n]*)?=
  | (?P<comma>[,;])
  | (?:(?P<times>\d+)\*)?(?P<value>'(?:[^']|'')*'|"(?:[^"]|"")*"|[^ \t\r\n,;/&$!'"=\#]+|(?<=\*))
""", re.I | re.X | re.A)


@dataclasses.dataclass
class Assignment:
    name: str  # In lower case.
    index: str
    spans: list[tuple[int, int]]  # Of its tokens.
    values: list[str] = dataclasses.field(default_factory=list)  # An empty one leaves its element as it was.


class Group:
    """A group that the file lacks has no settings."""

    def __init__(self, text: str, file: str, name: str, after: Group | None = None) -> None:
        self.text, self.file, self.name = text, file, name
        self.assignments: list[Assignment] = []
        self.end: int = after.end if after else 0
        self.begin = self.end
        seen = "\n".join(("" if line.startswith("#") else line[:LONGEST_LINE]).ljust(len(line))
                         for line in text.split("\n"))
        for found in re.compile(rf"![^\n]*|([&$]{name})(?=[ \t\r\n,/;!]|\Z)", re.I).finditer(seen, self.begin):
            if found[1]:
                self.begin = found.end()
                self.end = self._read(seen)
                break

    def _read(self, seen: str) -> int:
        at, has_value = self.begin, False
        while (token := TOKEN.match(seen, at)) and (self.assignments or token["value"] is None):
            at = token.end()
            if token["end"]:
                return at
            if token["name"]:
                self.assignments.append(Assignment(token["name"].lower(), token["index"] or "", [token.span()]))
                has_value = False
            elif not token["blank"] and self.assignments:
                assignment = self.assignments[-1]
                assignment.spans.append(token.span())
                if not (token["comma"] and has_value):
                    assignment.values += [token["value"] or ""] * int(token["times"] or 1)
                has_value = not token["comma"]
        if at == len(seen):
            raise Refusal(f"{self.file}: the group {self.name} has no end")
        line = seen.count("\n", 0, at) + 1
        raise Refusal(f"{self.file}, line {line}: Fortran cannot read {seen[at:].split()[0]!r} in {self.name}")

    def names(self) -> set[str]:
        return {it.name for it in self.assignments}

    def elements(self, name: str) -> dict[int, str]:
        """Of a scalar or a vector, counted from 1."""
        found = {}
        for it in self.assignments:
            if it.name == name.lower():
                first, _, stride = (*it.index.replace(" ", "").split(":"), "", "")[:3]
                found.update({int(first or 1) + at * int(stride or 1): value
                              for at, value in enumerate(it.values) if value})
        return found

    def has(self, name: str) -> bool:
        return bool(self.elements(name))

    def numbers(self, name: str) -> dict[int, float]:
        try:
            return {at: float(re.sub(r"[dq]|(?<=[\d.])(?=[-+])", "e", word.lower()))
                    for at, word in self.elements(name).items()}
        except ValueError:
            raise Refusal(f"{self.file}: {name} is no number: {', '.join(self.elements(name).values())}") from None

    def _check_scalar(self, name: str) -> None:
        if set(self.elements(name)) - {1}:
            raise Refusal(f"{self.file}: {name} must have one value, and has {', '.join(self.elements(name).values())}")

    def number(self, name: str, default: float = 0) -> float:
        self._check_scalar(name)
        return self.numbers(name).get(1, default)

    def string(self, name: str, default: str = "") -> str:
        self._check_scalar(name)
        word = self.elements(name).get(1, default)
        return (word[1:-1].replace(word[0] * 2, word[0]) if word.startswith(("'", '"')) else word).rstrip(" ")

    def is_true(self, name: str, default: bool = False) -> bool:
        return self.string(name, "T" if default else "F").lstrip(".").upper().startswith("T")

    def edited(self, without: Iterable[str], settings: Mapping[str, str]) -> str:
        """The whole file, with these settings at the head of this group, and with no other of their names."""
        names = {name.lower() for name in (*without, *settings)}
        letters = list(self.text)
        for it in self.assignments:
            for begin, end in it.spans if it.name in names else ():
                letters[begin:end] = re.sub(r"[^\r\n]", " ", self.text[begin:end])
        rest = ["\n" + new for new, old in zip("".join(letters[self.begin:]).split("\n"),
                                               self.text[self.begin:].split("\n")) if new == old or new.strip()]
        newline = "\r\n" if "\r\n" in self.text else "\n"
        head = self.text[:self.begin] + "".join(f"{newline} {name}={value}," for name, value in settings.items())
        tail = "".join(rest)
        return head + newline[:-1] + re.sub(r"\A\n\r?(?=\n)", "", tail)
