# Usage: make MPI=mpich|openmpi [BUILD_DIRECTORY=...]
# Programs that know nothing of ldfs. The system tests build them and run them on mounts.
MPI ?= mpich
BUILD_DIRECTORY ?= build/$(MPI)
CFLAGS ?= -O2 -Wall -Wextra
FFLAGS ?= -O2 -Wall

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
	mpicc.$(MPI) $(CFLAGS) -o $@ $< $($*_FLAGS)

$(BUILD_DIRECTORY)/fortran_checkpoint: fortran_checkpoint.f90 | $(BUILD_DIRECTORY)
	mpif90.$(MPI) $(FFLAGS) -o $@ $<

$(BUILD_DIRECTORY)/mpiio_property: random_datatype.h
$(BUILD_DIRECTORY)/mpiio_property $(BUILD_DIRECTORY)/mpiio_semantics: \
    $(BUILD_DIRECTORY)/%: %.c | $(BUILD_DIRECTORY)
	mpicc.$(MPI) $(CFLAGS) -o $@ $<

fortran_mpiio_f08_FLAGS = -DUSE_MPI_F08
$(BUILD_DIRECTORY)/fortran_mpiio $(BUILD_DIRECTORY)/fortran_mpiio_f08: fortran_mpiio.F90 \
    | $(BUILD_DIRECTORY)
	mpif90.$(MPI) $(FFLAGS) $($(@F)_FLAGS) -o $@ $<

static_runtime_FLAGS = -static-libgfortran -s
static_FLAGS = -static
$(BUILD_DIRECTORY)/fortran_failed_write_%: fortran_failed_write.f90 | $(BUILD_DIRECTORY)
	gfortran $(FFLAGS) $($*_FLAGS) -o $@ $<

$(BUILD_DIRECTORY)/asynchronous_io: asynchronous_io.c checkpoint.h | $(BUILD_DIRECTORY)
	$(CC) $(CFLAGS) -D_GNU_SOURCE -o $@ $< -laio

$(BUILD_DIRECTORY):
	mkdir -p $@
