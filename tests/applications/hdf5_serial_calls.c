// Usage: hdf5_serial_calls create|virtual|stdio|core|extent|source|row
// In the working directory, creates a virtual dataset and its source, reads that dataset through
// the default or the stdio driver, or overwrites the source through the core driver. Exits with 1
// after an error, and with 2 if all calls have succeeded but the values are wrong. `extent` checks
// the size of an unlimited virtual dataset, and `source` expects the open of the source to fail.
// `row` maps the source and second.h5 to two unlimited rows, and reads the first.
#include <hdf5.h>
#include <stdlib.h>
#include <string.h>

enum { VALUE_COUNT = 10000 };

static int values[VALUE_COUNT];

static hid_t check_result(hid_t result) {
  if (result < 0) _Exit(1);
  return result;
}

static void write_values(hid_t dataset, int first_value) {
  for (int index = 0; index < VALUE_COUNT; ++index) values[index] = first_value + index;
  check_result(H5Dwrite(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  check_result(H5Dclose(dataset));
}

static int check_values(const char* path, int first_value, hid_t access_properties) {
  const hid_t file = check_result(H5Fopen(path, H5F_ACC_RDONLY, access_properties));
  const hid_t dataset = check_result(H5Dopen2(file, "x", H5P_DEFAULT));
  check_result(H5Dread(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  for (int index = 0; index < VALUE_COUNT; ++index) {
    if (values[index] != first_value + index) return 2;
  }
  return 0;
}

static int check_extent(void) {
  const hid_t file = check_result(H5Fopen("virtual.h5", H5F_ACC_RDONLY, H5P_DEFAULT));
  const hid_t space = check_result(H5Dget_space(H5Dopen2(file, "unlimited", H5P_DEFAULT)));
  return H5Sget_simple_extent_npoints(space) == VALUE_COUNT ? 0 : 2;
}

static void create_unlimited_dataset(hid_t file) {
  const hsize_t start = 0, count = 1, block = H5S_UNLIMITED;
  const hid_t space = H5Screate_simple(1, &count, &block);
  const hid_t properties = H5Pcreate(H5P_DATASET_CREATE);
  check_result(H5Sselect_hyperslab(space, H5S_SELECT_SET, &start, NULL, &count, &block));
  check_result(H5Pset_virtual(properties, space, "source.h5", "x", space));
  check_result(H5Dclose(
      H5Dcreate2(file, "unlimited", H5T_NATIVE_INT, space, H5P_DEFAULT, properties, H5P_DEFAULT)));
}

static int check_first_row(void) {
  const hsize_t unlimited = H5S_UNLIMITED, length = VALUE_COUNT;
  const hid_t source_space = H5Screate_simple(1, &length, &unlimited);
  const hid_t space = H5Screate_simple(2, (hsize_t[]){2, length}, (hsize_t[]){2, unlimited});
  const hid_t properties = H5Pcreate(H5P_DATASET_CREATE);
  check_result(H5Sselect_hyperslab(source_space, H5S_SELECT_SET, (hsize_t[]){0}, NULL,
                                   (hsize_t[]){1}, &unlimited));
  for (hsize_t row = 0; row < 2; ++row) {
    check_result(H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){row, 0}, NULL,
                                     (hsize_t[]){1, 1}, (hsize_t[]){1, unlimited}));
    check_result(
        H5Pset_virtual(properties, space, row == 0 ? "source.h5" : "second.h5", "x", source_space));
  }
  const hid_t file = H5Fcreate("rows.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  const hid_t dataset =
      H5Dcreate2(file, "x", H5T_NATIVE_INT, space, H5P_DEFAULT, properties, H5P_DEFAULT);
  check_result(H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){0, 0}, NULL,
                                   (hsize_t[]){1, length}, NULL));
  check_result(H5Dread(dataset, H5T_NATIVE_INT, H5Screate_simple(1, &length, NULL), space,
                       H5P_DEFAULT, values));
  return values[0] == 1 && values[VALUE_COUNT - 1] == VALUE_COUNT ? 0 : 2;
}

static int create_files(void) {
  const hid_t space = H5Screate_simple(1, (hsize_t[]){VALUE_COUNT}, NULL);
  const hid_t properties = H5Pcreate(H5P_DATASET_CREATE);
  hid_t file = H5Fcreate("source.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  write_values(H5Dcreate2(file, "x", H5T_NATIVE_INT, space, H5P_DEFAULT, properties, H5P_DEFAULT),
               1);
  check_result(H5Fclose(file));
  check_result(H5Pset_virtual(properties, space, "source.h5", "x", space));
  file = H5Fcreate("virtual.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
  check_result(
      H5Dclose(H5Dcreate2(file, "x", H5T_NATIVE_INT, space, H5P_DEFAULT, properties, H5P_DEFAULT)));
  create_unlimited_dataset(file);
  return H5Fclose(file) < 0;
}

static int overwrite_source(void) {
  const hid_t properties = H5Pcreate(H5P_FILE_ACCESS);
  check_result(H5Pset_fapl_core(properties, 65536, /*backing_store=*/1));
  check_result(H5Pset_core_write_tracking(properties, /*is_enabled=*/1, 4096));
  const hid_t file = check_result(H5Fopen("source.h5", H5F_ACC_RDWR, properties));
  write_values(H5Dopen2(file, "x", H5P_DEFAULT), 2);
  if (H5Fflush(file, H5F_SCOPE_LOCAL) < 0) check_result(H5Fflush(file, H5F_SCOPE_LOCAL));
  check_result(H5Fclose(file));
  return check_values("source.h5", 2, H5P_DEFAULT);
}

int main(int argc, char** argv) {
  if (argc != 2) return 3;
  if (strcmp(argv[1], "create") == 0) return create_files();
  if (strcmp(argv[1], "core") == 0) return overwrite_source();
  if (strcmp(argv[1], "extent") == 0) return check_extent();
  if (strcmp(argv[1], "row") == 0) return check_first_row();
  if (strcmp(argv[1], "source") == 0)
    return H5Fopen("source.h5", H5F_ACC_RDONLY, H5P_DEFAULT) < 0 ? 0 : 2;
  const hid_t properties = H5Pcreate(H5P_FILE_ACCESS);
  if (strcmp(argv[1], "stdio") == 0) check_result(H5Pset_fapl_stdio(properties));
  return check_values("virtual.h5", 1, properties);
}
