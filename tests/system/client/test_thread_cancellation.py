"""pthread_cancel and exit handlers in programs that use the C API or the preload library."""

import subprocess

from harness.build import LIBRARY_DIRECTORY, REPOSITORY_ROOT
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT


def run_client_program(name, output_directory, *arguments, libraries=()):
    program = output_directory / name
    flags = [f"-I{REPOSITORY_ROOT}/include", f"-L{LIBRARY_DIRECTORY}", "-lldfs", "-pthread"]
    command = ["cc", APPLICATION_DIRECTORY / f"{name}.c", "-o", program, *flags, *libraries]
    subprocess.run([*command, f"-Wl,-rpath,{LIBRARY_DIRECTORY}"], check=True)
    subprocess.run([program, *arguments], check=True, timeout=DEFAULT_TIMEOUT)


def test_cancellation_interrupts_no_call_of_the_c_api(cluster, tmp_path):
    run_client_program("cancelled_client", tmp_path, cluster.config_path)


def test_error_in_an_exit_handler_leaves_the_heap_intact(tmp_path):
    run_client_program("exit_handler_client", tmp_path)


def test_exit_handler_writes_after_the_cleanup_of_openssl(cluster, tmp_path, monkeypatch):
    # The legacy provider is a module that links the shared libcrypto.
    config_path = tmp_path / "openssl.cnf"
    config_path.write_text(
        "openssl_conf=init\n[init]\nproviders=providers\n"
        "[providers]\ndefault=active\nlegacy=active\n[active]\nactivate=1\n"
    )
    monkeypatch.setenv("OPENSSL_CONF", str(config_path))
    run_client_program("openssl_client", tmp_path, cluster.config_path, libraries=["-lcrypto"])
    assert cluster.run("get", "/file", "-").stdout == "data"


def test_preloaded_pwrite_is_a_cancellation_point(mounts):
    command = [*LDFS_RUN, build_application("shared_descriptor"), "cancel", mounts[0]]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
