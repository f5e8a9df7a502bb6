"""Somebody without the key, who passes TCP connections on."""
import contextlib
import socket
import threading
import time


class Relay:
    def __init__(self, test, own, far, keeps_ports=False):
        """With `keeps_ports`, each call goes on from the port that it came from."""
        self.far, self.sockets, self.losing = far, [], set()
        self.keeps_ports, self.last_used = keeps_ports, {}
        self.overheard = {}  # The first bytes that each socket has sent.
        self.listener = socket.create_server(own)
        test.addCleanup(self.close)
        threading.Thread(target=self._serve, daemon=True).start()

    def lose_what_is_sent(self):
        """On the connections that are open now."""
        self.losing = set(self.sockets)

    def break_those(self):
        self._shut(self.losing)

    def close_the_idle(self, seconds):
        """In an orderly way, as a proxy does."""
        self._shut([one for one, used in self.last_used.copy().items() if time.monotonic() - used > seconds])

    def close(self):
        self._shut([self.listener, *self.sockets])
        for one in [self.listener, *self.sockets]:
            one.close()

    @staticmethod
    def _shut(sockets):
        for one in sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)

    def _serve(self):
        with contextlib.suppress(OSError):
            while True:
                caller, (_, port) = self.listener.accept()
                own = (self.listener.getsockname()[0], port) if self.keeps_ports else None
                try:
                    callee = socket.create_connection(self.far, source_address=own)
                except OSError:
                    caller.close()
                    continue
                self.sockets += [caller, callee]
                for ends in (caller, callee), (callee, caller):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.last_used[source] = self.last_used[sink] = time.monotonic()
                self.overheard[source] = (self.overheard.get(source, b"") + data)[:8192]
                if sink not in self.losing:
                    sink.sendall(data)
        self._shut([sink])
