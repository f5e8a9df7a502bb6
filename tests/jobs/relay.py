"""Somebody without the key, who passes TCP connections on."""
import contextlib
import socket
import threading


class Relay:
    def __init__(self, test, own, far):
        self.far, self.sockets, self.losing = far, [], set()
        self.listener = socket.create_server(own)
        test.addCleanup(self.close)
        threading.Thread(target=self._serve, daemon=True).start()

    def lose_what_is_sent(self):
        """On the connections that are open now."""
        self.losing = set(self.sockets)

    def break_those(self):
        self._shut(self.losing)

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
                caller = self.listener.accept()[0]
                try:
                    callee = socket.create_connection(self.far)
                except OSError:
                    caller.close()
                    continue
                self.sockets += [caller, callee]
                for ends in (caller, callee), (callee, caller):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if sink not in self.losing:
                    sink.sendall(data)
        self._shut([sink])
