"""A small run of `run_overwrite.py`."""

import json
import shutil

from faults.trial import run_isolated


def test_job_truncates_writes_and_overwrites_while_a_server_fails(tmp_path):
    directory = tmp_path / "trial"
    job = json.dumps({"rank_count": 200, "link_rate": "50mbit"})
    assert run_isolated("faults.overwrite", job, directory)["failures"] == []
    shutil.rmtree(directory)
