import ctypes
import os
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


@pytest.fixture(autouse=True, scope="session")
def isolate_aws_settings():
    """Keeps every test away from the developer's credentials, and from the endpoints of AWS."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, AWS_ENDPOINT_URL="http://127.0.0.1:1"
    )
