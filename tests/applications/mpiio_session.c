// Usage: mpiio_session PATH [repeat]
// Each rank writes its number in the sessions model, which has no MPI_COMM_SELF. With `repeat` it
// does so in two consecutive sessions, between which the MPI library discards its state.
#include <mpi.h>
#include <stdio.h>

static int run_session(const char* path, const char* tag) {
  MPI_Session session;
  MPI_Group group;
  MPI_Comm communicator;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, tag, MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &communicator);
  MPI_Group_free(&group);
  int rank;
  MPI_Comm_rank(communicator, &rank);
  MPI_Datatype type;
  MPI_Type_contiguous(1, MPI_INT, &type);
  MPI_Type_commit(&type);
  char missing_path[4200];
  snprintf(missing_path, sizeof(missing_path), "%s.missing", path);
  MPI_File file;
  MPI_Request request;
  if (MPI_File_open(communicator, path, 0, MPI_INFO_NULL, &file) == MPI_SUCCESS ||
      MPI_File_open(communicator, missing_path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file) ==
          MPI_SUCCESS ||
      MPI_File_open(communicator, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file) ||
      MPI_File_write_at_all(file, rank * sizeof(rank), &(int){-1}, 1, MPI_INT, MPI_STATUS_IGNORE) ||
      MPI_File_iwrite_at(file, rank * sizeof(rank), &rank, 1, type, &request) ||
      MPI_Wait(&request, MPI_STATUS_IGNORE) || MPI_File_close(&file)) {
    return 1;
  }
  MPI_Type_free(&type);
  MPI_Comm_free(&communicator);
  return MPI_Session_finalize(&session);
}

int main(int argc, char** argv) {
  if (argc < 2) return 64;
  return run_session(argv[1], "first") || (argc > 2 && run_session(argv[1], "second"));
}
