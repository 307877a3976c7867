"""The preload library beside other libraries that wrap the same functions."""

import subprocess

from harness.build import LIBRARY_DIRECTORY
from harness.mount_scripts import run_script

FUNCTION_NAMES = [
    "fstat64", "__fxstat64", "mmap64", "ftruncate64", "sendfile64", "pread64", "preadv64",
    "preadv64v2", "pwrite64", "pwritev64", "pwritev64v2",
]  # fmt: skip


def test_later_wrapper_gets_the_functions_with_large_file_names(tmp_path):
    library = tmp_path / "wrapper.so"
    library_source = "#include <dlfcn.h>\n" + "".join(
        f"""long {name}(long a, long b, long c, long d, long e, long f) {{
          if ((int)a == 12345) return 42;
          return ((typeof({name})*)dlsym(RTLD_NEXT, "{name}"))(a, b, c, d, e, f);
        }}"""
        for name in FUNCTION_NAMES
    )
    command = ["clang-19", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-o", library, "-"]
    subprocess.run(command, input=library_source, text=True, check=True)
    source = """
        for name in sys.argv[1:]:
            assert libc[name](12345, 0, 0, 0, 0, 0) == 42, name
    """
    prefix = ["env", f"LD_PRELOAD={LIBRARY_DIRECTORY}/libldfs_preload.so {library}"]
    run_script(prefix, source, *FUNCTION_NAMES)
