"""Usage: delay_line.py DESCRIPTOR DELAY_MS. Writes each packet of a TUN queue back to it after a delay.

It stands in for netem, which many kernels of virtual machines lack.
"""

import os
import select
import sys
import time
from collections import deque

MAX_PACKET_BYTES = 1 << 17


def delay_packets(descriptor, delay_s):
    packets = deque()  # With the time at which each is due.
    while True:
        timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packets.append((time.monotonic() + delay_s, os.read(descriptor, MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    print("ready", flush=True)
    delay_packets(int(sys.argv[1]), float(sys.argv[2]) / 1000)
