"""Encodes the recording clients' files again and again, beside their calls and the faults."""

import contextlib
import random
import signal
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

from faults.hosts import CHECK_PATH, IsolatedCluster
from harness.process import get_child_pids, send_signal

FILES_PER_BATCH = 4
COMMAND_TIMEOUT_SECONDS = 4
# A change of its file ends an encoding, so the clients pause for up to one of these times, in
# seconds. The short ones let them resume during each of its steps.
PAUSE_DURATIONS = (0.0, 0.03, 0.06, 0.12, 0.25, 0.5, 1.0, 2.0, 2.0)
# Between the batches, the clients read and change the encoded files.
BATCH_INTERVAL_SECONDS = 0.7


class FileEncoder:
    def __init__(self, cluster: IsolatedCluster, seed: int) -> None:
        self.result_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._random = random.Random(seed)

    @contextlib.contextmanager
    def run_encodings(self) -> Iterator[None]:
        """Encode one batch of files, and then further ones until the context ends."""
        is_stopped = threading.Event()

        def run_batches() -> None:
            while not is_stopped.wait(BATCH_INTERVAL_SECONDS):
                self._encode_batch(self._random.choice(PAUSE_DURATIONS))

        self._encode_batch(COMMAND_TIMEOUT_SECONDS)
        with ThreadPoolExecutor() as executor:
            batches = executor.submit(run_batches)
            try:
                yield
            finally:
                is_stopped.set()
            batches.result()

    def _run_command(self, *arguments: str) -> str | None:
        """Return the output, or None after an error or a timeout, which any fault can cause."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = self._cluster.run(
                *arguments, expected_status=None, timeout=COMMAND_TIMEOUT_SECONDS
            )
            if result.returncode == 0:
                return result.stdout
        return None

    def _encode_batch(self, pause_seconds: float) -> None:
        names = (self._run_command("ls", CHECK_PATH) or "").split()
        # The files of single clients are many, and seldom used again.
        names.sort(key=lambda name: self._random.random() * (9 if len(name) > 16 else 1))
        client_pids = [
            pid
            for host in self._cluster.client_hosts
            for pid in get_child_pids(self._cluster.get_pid(host))
        ]
        with ThreadPoolExecutor(FILES_PER_BATCH) as executor:
            send_signal(client_pids, signal.SIGSTOP)
            commands = [
                executor.submit(self._run_command, "encode", f"{CHECK_PATH}/{name}")
                for name in names[:FILES_PER_BATCH]
            ]
            wait(commands, pause_seconds)
            send_signal(client_pids, signal.SIGCONT)
        for command in commands:
            self.result_counts["failed" if command.result() is None else "succeeded"] += 1
