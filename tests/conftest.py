import ctypes
import shutil
import subprocess

import pytest

CLONE_NEWNET = 0x40000000


@pytest.fixture(autouse=True, scope="session")
def isolate_network():
    """Gives each test process a loopback interface of its own, if it has the privilege.

    A stopped cluster resumes on its recorded ports, which a cluster of a parallel test could otherwise take.
    """
    if shutil.which("ip") and ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
