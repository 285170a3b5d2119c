"""RESP servers with scripted replies, for failures that real nodes do not produce on demand."""

import itertools
import socketserver
import threading
import time
from contextlib import suppress
from typing import NamedTuple

ACKNOWLEDGEMENT = b"*3\r\n:1\r\n:7\r\n:1\r\n"
EMPTY_RECALL = b"*3\r\n:7\r\n$-1\r\n*0\r\n"
NO_REPLY = b""
DISCONNECT = None


class DelayedReply(NamedTuple):
    """A reply that the later commands of an unordered connection overtake."""

    content: bytes
    delay_s: float


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 60 s"
        time.sleep(0.001)


def encode_error(text):
    return f"-{text}\r\n".encode()


def encode_bulk(content):
    return b"$%d\r\n%b\r\n" % (len(content), content)


class ScriptedCluster:
    """Nodes without probes, of which node 0 is announced as the leader.

    Data commands consume `replies` in order on whichever node they arrive, and the last reply repeats.
    """

    def __init__(self, node_count=3):
        self.token = None
        self.tls_context = None
        self.cluster_id = f"cluster-{id(self)}"
        self.restored_from = ""
        self.slots = "0-16383"
        self.zone_fields = {}
        self.host = b"127.0.0.1"
        self.replies = []
        self.node_indexes = []
        self.commands = []
        # The client tries nodes in the order of their addresses.
        self.nodes = sorted((ScriptedNode(self) for _ in range(node_count)), key=lambda node: node.server_address)

    def encode_redirect(self, node_index):
        return encode_error(f"MOVED 1 {self.nodes[node_index].address}")

    def encode_slot_range(self, first_slot, last_slot):
        host, node_id = encode_bulk(self.host), encode_bulk(b"%040x" % (id(self) << 32))
        rows = [b"*3\r\n%b:%d\r\n%b" % (host, node.server_address[1], node_id) for node in self.nodes]
        return b"*%d\r\n:%d\r\n:%d\r\n" % (2 + len(rows), first_slot, last_slot) + b"".join(rows)

    def create_reply(self, receiver, command):
        if command[0] == b"AUTH" and command[1] != self.token:
            return encode_error("ERR UNAUTHENTICATED the token is not valid")
        if command == [b"CLUSTER", b"INFO"]:
            addresses = ",".join(f"{self.host.decode()}:{node.server_address[1]}" for node in self.nodes)
            fields = {"cluster_id": self.cluster_id, "slots": self.slots, "addresses": addresses}
            fields["restored_from"] = self.restored_from
            lines = "".join(f"relaymem_{name}:{value}\r\n" for name, value in (fields | self.zone_fields).items())
            return encode_bulk(f"cluster_state:{'fail' if receiver.lacks_quorum else 'ok'}\r\n{lines}".encode())
        if command[0] == b"CLUSTER":
            return b"*1\r\n" + self.encode_slot_range(0, 16383)
        if command[0] == b"MEM.PROBE":
            return encode_error("ERR INVALID_ARGUMENT unknown command")
        if not command[0].startswith(b"MEM."):
            return b"+OK\r\n"
        self.node_indexes.append(self.nodes.index(receiver))
        self.commands.append(command)
        return self.replies.pop(0) if len(self.replies) > 1 else self.replies[0]

    def stop(self):
        for node in self.nodes:
            node.stop()


class ScriptedNode(socketserver.ThreadingTCPServer):
    daemon_threads = True
    is_stopped = is_paused = lacks_quorum = False
    connection_count = reset_count = 0

    def __init__(self, cluster, address=("127.0.0.1", 0)):
        super().__init__(address, CommandHandler)
        self.cluster = cluster
        self.open_connections = set()
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, kwargs={"poll_interval": 0.005}, daemon=True).start()

    def finish_request(self, request, client_address):
        self.connection_count += 1
        self.open_connections.add(client_address)
        with suppress(OSError):
            if self.cluster.tls_context:
                request = self.cluster.tls_context.wrap_socket(request, server_side=True)
            try:
                super().finish_request(request, client_address)
            except ConnectionResetError:
                self.reset_count += 1
            finally:
                request.close()
        self.open_connections.remove(client_address)

    def stop(self):
        self.is_stopped = True
        self.shutdown()
        self.server_close()


class CommandHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        sequences = None
        while (header := self.rfile.readline()) and not self.server.is_stopped:
            command = [self.read_argument() for _ in range(int(header[1:]))]
            reply = NO_REPLY if self.server.is_paused else self.server.cluster.create_reply(self.server, command)
            if reply is DISCONNECT:
                return
            prefix = b"*2\r\n:%d\r\n" % next(sequences) if sequences else b""
            if isinstance(reply, DelayedReply):
                threading.Timer(reply.delay_s, self.wfile.write, [prefix + reply.content]).start()
            else:
                self.wfile.write(reply and prefix + reply)
            if b"UNORDERED" in command:
                sequences = itertools.count()

    def read_argument(self):
        length = int(self.rfile.readline()[1:])
        return self.rfile.read(length + 2)[:length]
