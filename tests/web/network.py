"""Three hosts in network namespaces, joined by a line that delays and loses IP packets, so TCP really repeats them.

This process's own namespace becomes 10.0.0.2. It prints the paths of the other two, for 10.0.0.1 and 10.0.0.3, as JSON.
Each line of JSON on standard input changes the conditions. It ends with its input.
"""

import collections
import ctypes
import dataclasses
import fcntl
import json
import os
import random
import select
import struct
import subprocess
import time

CLONE_NEWNET, TUNSETIFF, TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001
UDP = 17


@dataclasses.dataclass
class Conditions:
    delay_s: float = 0.010
    loss: float = 0
    without_udp: tuple[int, ...] = ()  # Hosts, by their last number.
    silent_ports: tuple[int, ...] = ()

    def drops(self, packet: bytes) -> bool:
        if packet[9] == UDP and {packet[15], packet[19]} & set(self.without_udp):
            return True
        return bool(set(struct.unpack_from("!HH", packet, 20)) & set(self.silent_ports)) or random.random() < self.loss


def become_host(number: int) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"line", TUN_WITHOUT_HEADER))
    script = f"link set lo up\naddr add 10.0.0.{number}/24 dev line\nlink set line up\nroute add default dev line\n"
    subprocess.run(["ip", "-batch", "-"], input=script.encode(), check=True)
    return device


def main() -> None:
    devices = {2: become_host(2)}
    paths = []
    for number in (1, 3):
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            raise SystemExit("cannot make a network namespace")
        devices[number] = become_host(number)
        paths.append(f"/proc/{os.getpid()}/fd/{os.open('/proc/self/ns/net', os.O_RDONLY)}")
    print(json.dumps(paths), flush=True)

    conditions = Conditions()
    under_way: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        patience = max(under_way[0][0] - time.monotonic(), 0) if under_way else None
        for ready in select.select([0, *devices.values()], [], [], patience)[0]:
            read = os.read(ready, 65536)
            if not read:
                return
            if ready == 0:
                for line in read.splitlines():
                    conditions = dataclasses.replace(conditions, **json.loads(line))
            elif read[0] == 0x45 and read[19] in devices and not conditions.drops(read):
                under_way.append((time.monotonic() + conditions.delay_s, read))
        while under_way and under_way[0][0] <= time.monotonic():
            packet = under_way.popleft()[1]
            os.write(devices[packet[19]], packet)


main()
