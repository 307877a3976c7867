"""bench/run_cluster_job.py, with a loopback address for each host in a network namespace."""

import subprocess

from harness.build import LDFS_PROGRAM, REPOSITORY_ROOT
from harness.process import DEFAULT_TIMEOUT

HOSTS = [f"127.0.0.{number}" for number in range(2, 10)]
SCRIPT = """
ip link set lo up
run_host() {
  "$PROGRAM" --hosts-file hosts --servers 2 --site site --ldfs "$LDFS" --output "output-$1" \
    --history "history-$1" --server-data "$PWD/data" --manager-data "$PWD/data" --writers 5 \
    --readers 3 --size 4700800 --overwrite-size 1MB --overwrite-duration 1s --host "$@"
}
run_host 127.0.0.2 init
for host in $(tail -n +2 hosts); do run_host "$host" "$@" & done
run_host 127.0.0.2 "$@"
"""


def run_job(directory, *stages):
    (directory / "hosts").write_text("\n".join(HOSTS))
    variables = [f"PROGRAM={REPOSITORY_ROOT}/bench/run_cluster_job.py", f"LDFS={LDFS_PROGRAM}"]
    unshare = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    return subprocess.run(
        ["env", *variables, *unshare, "bash", "-ec", SCRIPT, "bash", *stages],
        cwd=directory,
        capture_output=True,
        text=True,
        check=False,
        timeout=DEFAULT_TIMEOUT,
    )


def test_job_writes_restores_and_checks(tmp_path):
    result = run_job(tmp_path, "start", "checkpoint", "restore", "overwrite", "verify")
    assert result.returncode == 0, result.stdout + result.stderr
    assert "wrong bytes  0 in 100 records read" in result.stdout
    assert "phase ldfs check" in result.stdout


def test_failed_phase_ends_the_job(tmp_path):
    result = run_job(tmp_path, "start", "restore", "checkpoint")
    assert result.returncode == 1
    assert "phase restore" in result.stdout
    assert "phase checkpoint" not in result.stdout
