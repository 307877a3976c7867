# N124: before glibc 2.36, `ldfs run` called an obsolete `io_getevents`

Suspected by an independent test of the clients. A small program with a mock library confirmed it on glibc 2.28; ldfs itself was not run there.

**Symptom.** The wrapper would call `io_getevents@LIBAIO_0.1`, which takes other arguments.

**Cause.** `dlsym(RTLD_NEXT)` returned a function's oldest version.

**Fix.** The wrapper asks for `LIBAIO_0.4`. The other wrapped functions of libaio have one version.

**Cost.** None.

**Test.** `test_io_getevents_has_the_version_of_its_wrapper`, with a mock whose default version is another.
