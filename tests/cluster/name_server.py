"""A minimal DNS server for the hosts of a `Network`."""

import socket
import struct
import threading

FAMILIES_BY_RECORD_TYPE = {1: socket.AF_INET, 28: socket.AF_INET6}
HEADER_SIZE = 12
ANSWER_FLAGS = 0x8580
NAME_ERROR_FLAGS = 0x8583
QUESTION_NAME_POINTER = 0xC000 | HEADER_SIZE
SO_RCVBUFFORCE = 33


class NameServer:
    """Answers A and AAAA queries from `records`, which maps a lowercase name to a list of addresses.

    It drops every query while `is_down` is set.
    """

    def __init__(self, address):
        self.records = {}
        self.is_down = False
        self._is_closed = False
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        # Every server thread resolves all names at once, and repeats a lost query only after 5 s.
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
        self._socket.bind((address, 53))
        self._socket.settimeout(0.05)
        self._thread = threading.Thread(target=self._serve_queries, daemon=True)
        self._thread.start()

    def close(self):
        self._is_closed = True
        self._thread.join()
        self._socket.close()

    def _serve_queries(self):
        while not self._is_closed:
            try:
                query, peer = self._socket.recvfrom(512)
                if not self.is_down:
                    self._socket.sendto(self._encode_reply(query), peer)
            except OSError:  # No query within the timeout, or the peer is powered off.
                continue

    def _encode_reply(self, query):
        labels, offset = [], HEADER_SIZE
        while length := query[offset]:
            labels.append(query[offset + 1 : offset + 1 + length].decode().lower())
            offset += 1 + length
        record_type, record_class = struct.unpack_from(">2H", query, offset + 1)
        family = FAMILIES_BY_RECORD_TYPE.get(record_type)
        addresses = self.records.get(".".join(labels), [])
        values = [
            socket.inet_pton(family, address)
            for address in addresses
            if family == (socket.AF_INET6 if ":" in address else socket.AF_INET)
        ]
        header = query[:2] + struct.pack(">5H", ANSWER_FLAGS if addresses else NAME_ERROR_FLAGS, 1, len(values), 0, 0)
        answers = (
            struct.pack(">3HIH", QUESTION_NAME_POINTER, record_type, record_class, 0, len(value)) + value
            for value in values
        )
        return header + query[HEADER_SIZE : offset + 5] + b"".join(answers)
