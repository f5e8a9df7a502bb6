"""The kernel's keyrings, without which no half of a job goes on."""
import ctypes
import os
import platform
import unittest

ADD_KEY, KEYCTL = {"x86_64": (248, 250), "ppc64le": (269, 271)}.get(platform.machine(), (217, 219))
USER_KEYRING = -4
JOIN_SESSION_KEYRING, UNLINK = 1, 9
_syscall = ctypes.CDLL(None).syscall


def _call(*words):
    return _syscall(*(ctypes.c_long(word) if isinstance(word, int) else word for word in words))


def need_keys():
    """Skips the test where no key can be made, as in many containers."""
    key = _call(ADD_KEY, b"user", f"gridcast-test-{os.getpid()}".encode(), b"-", 1, USER_KEYRING)
    if key < 0:
        raise unittest.SkipTest("no key can be added to the user's keyring")
    _call(KEYCTL, UNLINK, key, USER_KEYRING)


def join_a_private_session():
    """As a service of systemd has: one that does not lead to the user's keyring."""
    _call(KEYCTL, JOIN_SESSION_KEYRING, 0)
