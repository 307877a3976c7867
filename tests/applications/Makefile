# Usage: make MPI=mpich|openmpi|openmpi5 [OPENMPI5_PREFIX=...] [BUILD_DIRECTORY=...]
# Programs that know nothing of ldfs. The system tests build them and run them on mounts.
MPI ?= mpich
BUILD_DIRECTORY ?= build/$(MPI)
CFLAGS ?= -O2 -Wall -Wextra
FFLAGS ?= -O2 -Wall

ifeq ($(MPI),openmpi5)
MPICC := OMPI_CC=gcc $(OPENMPI5_PREFIX)/bin/mpicc
MPIF90 := OMPI_FC=gfortran $(OPENMPI5_PREFIX)/bin/mpif90
else
MPICC := mpicc.$(MPI)
MPIF90 := mpif90.$(MPI)
endif

CASES := mpiio hdf5 netcdf stdio fortran
# Debian builds PnetCDF against Open MPI only.
ifeq ($(MPI),openmpi)
CASES += pnetcdf
endif

hdf5_FLAGS = $(shell pkg-config --cflags --libs hdf5-$(MPI))
netcdf_FLAGS = -lnetcdf
pnetcdf_FLAGS = -lpnetcdf

.PHONY: all
all: $(CASES:%=$(BUILD_DIRECTORY)/%_checkpoint) $(BUILD_DIRECTORY)/asynchronous_io

$(BUILD_DIRECTORY)/%_checkpoint: %_checkpoint.c checkpoint.h checkpoint_mpi.h | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $($*_FLAGS)

$(BUILD_DIRECTORY)/fortran_checkpoint: fortran_checkpoint.f90 | $(BUILD_DIRECTORY)
	$(MPIF90) $(FFLAGS) -o $@ $<

mpiio_failures_FLAGS = -rdynamic
$(BUILD_DIRECTORY)/mpiio_%: mpiio_%.c mpiio_cases.h random_datatype.h | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $($(@F)_FLAGS)

profiler_darshan_FLAGS = -DLIKE_DARSHAN
profiler_opaque_FLAGS = -DOPAQUE
$(BUILD_DIRECTORY)/profiler_%: mpiio_semantics.c mpiio_cases.h mpiio_profiler.c | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) $($(@F)_FLAGS) -shared -fPIC -o $@.so mpiio_profiler.c
	$(MPICC) $(CFLAGS) -o $@ $< $(abspath $@.so)

hdf5_partial_read_shared_FLAGS = $(hdf5_FLAGS)
hdf5_partial_read_static_FLAGS = $(patsubst -lhdf5,-l:libhdf5.a,$(hdf5_FLAGS)) \
    -lcurl -lcrypto -lsz -lz -lm -s
$(BUILD_DIRECTORY)/hdf5_partial_read_%: hdf5_partial_read.c | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $($(@F)_FLAGS)

$(BUILD_DIRECTORY)/hdf5_failures_%: hdf5_failures.c mpiio_cases.h | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $(hdf5_partial_read_$*_FLAGS)

$(BUILD_DIRECTORY)/fortran_%: fortran_%.F90 | $(BUILD_DIRECTORY)
	$(MPIF90) $(FFLAGS) -o $@ $<

$(BUILD_DIRECTORY)/fortran_%_f08: fortran_%.F90 | $(BUILD_DIRECTORY)
	$(MPIF90) $(FFLAGS) -DUSE_MPI_F08 -o $@ $<

shared_FORTRAN = gfortran $(FFLAGS)
static_runtime_FORTRAN = $(shared_FORTRAN) -static-libgfortran -s
static_FORTRAN = $(shared_FORTRAN) -static
flang_FORTRAN = flang-new-19 -O2 -L/usr/lib/llvm-19/lib
static_flang_FORTRAN = $(flang_FORTRAN) -static
$(BUILD_DIRECTORY)/fortran_failed_write_%: fortran_failed_write.f90 | $(BUILD_DIRECTORY)
	$($*_FORTRAN) -o $@ $<

$(BUILD_DIRECTORY)/fortran_restore_%: fortran_restore.f90 | $(BUILD_DIRECTORY)
	$($*_FORTRAN) -o $@ $<

$(BUILD_DIRECTORY)/fortran_steps_%: fortran_steps.f90 | $(BUILD_DIRECTORY)
	$($*_FORTRAN) -o $@ $<

$(BUILD_DIRECTORY)/%.so: %.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -shared -fPIC -o $@ $<

restore_openmpi_FLAGS = -DHAS_PNETCDF $(pnetcdf_FLAGS)
parallel_steps_openmpi_FLAGS = -DHAS_PARALLEL_NETCDF -lnetcdf_mpi \
    -I/usr/lib/$(shell gcc -print-multiarch)/netcdf/mpi/include
$(BUILD_DIRECTORY)/parallel_%: parallel_%.c checkpoint.h wait_for_line.h | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $(hdf5_FLAGS) $(restore_$(MPI)_FLAGS) $($(@F)_$(MPI)_FLAGS)

$(BUILD_DIRECTORY)/pnetcdf_create: pnetcdf_create.c mpiio_cases.h | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $(pnetcdf_FLAGS)

$(BUILD_DIRECTORY)/hdf5_serial_calls: hdf5_serial_calls.c | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $(hdf5_FLAGS)

$(BUILD_DIRECTORY)/hdf5_serial_calls_static: hdf5_serial_calls.c | $(BUILD_DIRECTORY)
	$(MPICC) $(CFLAGS) -o $@ $< $(hdf5_partial_read_static_FLAGS)

$(BUILD_DIRECTORY)/repeated_calls: repeated_calls.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< $(netcdf_FLAGS)

$(BUILD_DIRECTORY)/posix_restore: posix_restore.c checkpoint.h | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -D_FORTIFY_SOURCE=2 -o $@ $< -laio -luring

$(BUILD_DIRECTORY)/asynchronous_io: asynchronous_io.c checkpoint.h | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -o $@ $< -laio -luring

$(BUILD_DIRECTORY)/flagged_write: flagged_write.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -o $@ $< -luring

$(BUILD_DIRECTORY)/cached_size: cached_size.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< -laio -luring -pthread

$(BUILD_DIRECTORY)/unrelated_calls: unrelated_calls.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -o $@ $< -pthread -ldl

$(BUILD_DIRECTORY)/failed_open: failed_open.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< -pthread -Wl,-z,now

$(BUILD_DIRECTORY)/shared_descriptor: shared_descriptor.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< -pthread

$(BUILD_DIRECTORY)/reopen_in_handler: reopen_in_handler.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< -pthread

$(BUILD_DIRECTORY)/write_in_handler: write_in_handler.c | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -o $@ $< -rdynamic

$(BUILD_DIRECTORY):
	mkdir -p $@
