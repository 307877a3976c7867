"""POSIX ACLs, compared with the local file system, and for clients with a user credential."""

import os
import random
import stat
import subprocess

import pytest

from harness.client import Client

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")

IDS = (1000, 1001, 1002)
ENTRY_PREFIXES = ("u:", "g:", "m:", "o:", *(f"{kind}:{number}" for kind in "ug" for number in IDS))
ACCESS_SCRIPT = """
import os, sys
for path in sys.argv[1:]:
    print(path, [os.access(path, mask) for mask in range(1, 8)])
"""


def run_script(script, directory, **options):
    result = subprocess.run(
        ["bash", "-c", script],
        cwd=directory,
        capture_output=True,
        text=True,
        check=False,
        **options,
    )
    return result.stdout + result.stderr


def generate_script(generator, paths):
    """Return a random command, and add the path that it may create to `paths`."""
    path = generator.choice(paths)
    acl = ",".join(
        f"{prefix}:{generator.choice((0, 1, 4, 5, 6, 7, 7))}"
        for prefix in generator.sample(ENTRY_PREFIXES, 3)
    )
    if generator.random() < 0.4:
        directory = generator.choice([path for path in paths if not path.endswith("file")])
        command, suffix = generator.choice((("mkdir", "directory"), ("touch", "file")))
        paths.append(f"{directory}/{len(paths)}-{suffix}")
        return f"umask {generator.choice(('022', '077', '002'))}; {command} {paths[-1]}"
    commands = (
        *[f"setfacl -m {acl}", f"setfacl -d -m {acl}"] * 3,
        f"setfacl -x u:{generator.choice(IDS)}",
        f"setfacl {generator.choice(('-b', '-k'))}",
        f"chmod {generator.choice(('0755', '0705', '2775', '0777', 'g-w'))}",
        f"chown {generator.choice(IDS)}:{generator.choice(IDS)}",
    )
    return f"{generator.choice(commands)} {path}"


def test_random_commands_match_the_local_file_system(mounts, tmp_path):
    generator = random.Random(1)
    for root in (tmp_path, mounts[0]):
        assert not run_script("mkdir -m 755 tree && mkdir -m 777 tree/top", root)
    paths = ["top"]
    users = [{"user": uid, "group": uid, "extra_groups": [IDS[uid % 2]]} for uid in IDS]
    for _ in range(120):
        script, user = generate_script(generator, paths), generator.choice([*users, {}, {}, {}])
        expected = run_script(script, tmp_path / "tree", **user)
        assert run_script(script, mounts[0] / "tree", **user) == expected, (script, user)
        paths = [path for path in paths if (tmp_path / "tree" / path).exists()]
    arguments = " ".join(paths)
    script = f"getfacl -n {arguments}; /usr/bin/python3 -c '{ACCESS_SCRIPT}' {arguments}"
    for user in (*users, {}):
        expected = run_script(script, tmp_path / "tree", **user)
        assert run_script(script, mounts[1] / "tree", **user) == expected
    assert "default:user:100" in expected


def test_acl_applies_to_user_credentials(cluster, mounts, tmp_path):
    (mounts[0] / "run").mkdir(mode=0o700)
    assert not run_script("setfacl -m u:1000:rwx,g:1001:rx,u:1002:x,d:g:1001:r run", mounts[0])
    paths = {uid: tmp_path / f"{uid}.toml" for uid in IDS}
    for uid, path in paths.items():
        cluster.run("credential", "issue", "--output", path, "--uid", uid, "--gid", uid)
    with Client(paths[1000]) as writer, Client(paths[1001]) as reader, Client(paths[1002]) as other:
        writer.open("/run/state", mode=0o666).pwrite(b"state", 0)
        assert reader.open("/run/state", os.O_RDONLY).pread(10, 0) == b"state"
        for client, flags in ((reader, os.O_WRONLY), (other, os.O_RDONLY)):
            with pytest.raises(PermissionError):
                client.open("/run/state", flags)
        assert not run_script("setfacl -m g:1001:- run/state", mounts[0])
        with pytest.raises(PermissionError):
            reader.open("/run/state", os.O_RDONLY)


def test_put_inherits_the_default_acl_or_keeps_that_of_the_replaced_file(cluster, mounts):
    assert not run_script("mkdir run && setfacl -d -m u:1000:r,g::r,o::- run", mounts[0])
    cluster.run("put", "-", "/run/state", input="1", umask=0o077)
    assert stat.S_IMODE((mounts[0] / "run/state").stat().st_mode) == 0o640
    assert "user:1000:r--" in run_script("getfacl -n run/state", mounts[0])
    for change in ("-m u:1001:rw,g::-", "-b"):
        expected = run_script(f"setfacl {change} run/state; getfacl -n run/state", mounts[0])
        cluster.run("put", "-", "/run/state", input="2", umask=0o077)
        assert run_script("getfacl -n run/state", mounts[0]) == expected


def test_descriptor_returns_the_current_acl(mounts):
    name = "system.posix_acl_access"
    assert not run_script("touch 1 2 file; setfacl -m u:1:r 1; setfacl -m u:2:r 2", mounts[0])
    with (mounts[0] / "file").open() as file:
        os.fstat(file.fileno())
        for source in ("1", "2"):
            acl = os.getxattr(mounts[0] / source, name)
            os.setxattr(file.fileno(), name, acl)
            assert os.getxattr(file.fileno(), name) == acl


@pytest.mark.parametrize(
    "script",
    [
        "cp -a source copy",
        "rsync -aA source/ copy",
        "mkdir copy && tar --acls -C source -c . | tar --acls -C copy -x",
    ],
)
def test_tools_copy_acls(mounts, script):
    setup = "mkdir source; setfacl -m u:1000:rx,d:g:1001:r source; mkdir source/run; touch source/1"
    assert not run_script(f"{setup}; {script}", mounts[0])
    expected = run_script("getfacl -n . run 1", mounts[1] / "source")
    assert expected.count("group:1001:r--") == 4
    assert run_script("getfacl -n . run 1", mounts[1] / "copy") == expected
