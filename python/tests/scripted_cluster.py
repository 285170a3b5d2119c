"""RESP servers with scripted replies, for failures that real nodes do not produce on demand."""

import socketserver
import threading

ACKNOWLEDGEMENT = b"*3\r\n:1\r\n:7\r\n:1\r\n"
EMPTY_RECALL = b"*3\r\n:7\r\n$-1\r\n*0\r\n"
NO_REPLY = b""
DISCONNECT = None


def encode_error(text):
    return f"-{text}\r\n".encode()


class ScriptedCluster:
    """Three nodes, of which node 0 is announced as the leader.

    Data commands consume `replies` in order on whichever node they arrive, and the last reply repeats.
    """

    def __init__(self):
        self.token = None
        self.replies = []
        self.node_indexes = []
        self.commands = []
        # The client tries nodes in the order of their addresses.
        self.nodes = sorted((ScriptedNode(self) for _ in range(3)), key=lambda node: node.server_address)

    def encode_redirect(self, node_index):
        return encode_error(f"MOVED 1 {self.nodes[node_index].address}")

    def create_reply(self, receiver, command):
        if command[0] == b"AUTH" and command[1] != self.token:
            return encode_error("ERR UNAUTHENTICATED the token is not valid")
        if command[0] == b"CLUSTER":
            rows = (b"*2\r\n$9\r\n127.0.0.1\r\n:%d\r\n" % node.server_address[1] for node in self.nodes)
            return b"*1\r\n*5\r\n:0\r\n:16383\r\n" + b"".join(rows)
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

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), CommandHandler)
        self.cluster = cluster
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, kwargs={"poll_interval": 0.005}, daemon=True).start()

    def stop(self):
        self.shutdown()
        self.server_close()


class CommandHandler(socketserver.StreamRequestHandler):
    def handle(self):
        while header := self.rfile.readline():
            command = [self.read_argument() for _ in range(int(header[1:]))]
            reply = self.server.cluster.create_reply(self.server, command)
            if reply is DISCONNECT:
                return
            self.wfile.write(reply)

    def read_argument(self):
        length = int(self.rfile.readline()[1:])
        return self.rfile.read(length + 2)[:length]
