"""Builds `ldfs` as a next release would be: one more field, message, version and feature level.

The edits are those that CONTRIBUTING.md describes. Only the sources whose code they change are
compiled again, and are linked ahead of the build's libraries.
"""

import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.build import BUILD_DIRECTORY, REPOSITORY_ROOT

SOURCE_DIRECTORY = REPOSITORY_ROOT / "src"
VERSION_SUFFIX = "+next"
BUILD_TIMEOUT = 600

# Each edit is a file, a text that it has once, and a replacement in which @ is that text.
EDITS = [
    ("common/release.cpp", ".version = LDFS_VERSION", f'@ "{VERSION_SUFFIX}"'),
    ("common/release.cpp", ".max_wire_version =", "@ 1 +"),
    ("common/release.cpp", ".max_feature_level =", "@ 1 +"),
    # The proofs of every connection cover these fields.
    ("transport/handshake.h", "std::string client_name;", "@ uint64_t new_field = 7;"),
    ("transport/handshake.h", "  Nonce nonce{};\n};", "  Nonce nonce{}; uint64_t new_field = 7;};"),
    ("protocol/message_type.h", "kUpgradeCluster =", "kNewMessage = 499, @"),
    (
        "protocol/message_rules.cpp",
        "switch (type) {",
        "@ case kNewMessage: return MessageRule{Senders::kAdmin, get_release().max_feature_level};",
    ),
    (
        "protocol/upgrade_messages.h",
        "struct UpgradeClusterReply {",
        "struct NewRequest {"
        "  static constexpr MessageType kType = MessageType::kNewMessage;"
        "  using Reply = EmptyReply;"
        "}; @",
    ),
    (
        "manager/cluster_upgrader.cpp",
        "if (frame.type == GetReleaseRequest::kType) {",
        "if (frame.type == NewRequest::kType) {"
        "  connection->send_reply(frame.request_id, EmptyReply{});"
        "  return true;"
        "} @",
    ),
    (
        "cli/admin/upgrade_command.cpp",
        "void add_upgrade_command(Command cluster) {",
        "Task<Status> send_new_message(AdminSession& session, bool) {"
        "  const auto connection = session.connect(session.get_config().manager_addresses[0]);"
        "  co_return (co_await connection->call(NewRequest{}, 60s)).status();"
        "} @"
        'cluster.add_command("send-new-message", "", "")'
        "    .set_action(make_admin_action(send_new_message));",
    ),
]
# With the edited sources, these are all that depend on the layout of the handshake's messages.
DEPENDENT_SOURCES = [
    f"transport/{name}.cpp" for name in ("acceptor", "connection", "handshake", "handshake_driver")
]


def write_edited_files(output_directory: Path) -> None:
    for name, text, replacement in EDITS:
        path = output_directory / name
        contents = (path if path.exists() else SOURCE_DIRECTORY / name).read_text()
        assert contents.count(text) == 1, f"src/{name} must have {text!r} once"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(contents.replace(text, replacement.replace("@", text)))


def run_build_command(command: list[str]) -> None:
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True, timeout=BUILD_TIMEOUT)


def replace_output(command: list[str], output_path: Path) -> list[str]:
    """Return `command` with `output_path` as its output."""
    values = {"-o": str(output_path), "-MF": f"{output_path}.d"}
    pairs = zip(["", *command], command, strict=False)
    return [values.get(option, argument) for option, argument in pairs]


def build_next_release(output_directory: Path) -> Path:
    """Return the path of the new `ldfs` program."""
    write_edited_files(output_directory)
    listing = subprocess.check_output(
        ["ninja", "-t", "commands", "bin/ldfs"], cwd=BUILD_DIRECTORY, text=True
    )
    commands = [shlex.split(line) for line in listing.splitlines()]
    link_command = [word for word in commands[-1] if word not in (":", "&&")]
    compile_commands = []
    object_paths = []
    for name in {*(name for name, _, _ in EDITS if name.endswith(".cpp")), *DEPENDENT_SOURCES}:
        (command,) = (words for words in commands if words[-1] == str(SOURCE_DIRECTORY / name))
        if (original_object := command[command.index("-o") + 1]) in link_command:
            link_command.remove(original_object)
        object_paths.append(output_directory / f"{Path(name).stem}.o")
        command = replace_output(command, object_paths[-1])
        if (output_directory / name).exists():
            command[-1] = str(output_directory / name)
        compile_commands.append([*command, f"-iquote{output_directory}"])
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_build_command, compile_commands))
    program = output_directory / "ldfs"
    index = link_command.index("-o")
    link_command[index:index] = map(str, object_paths)
    run_build_command(replace_output(link_command, program))
    return program
