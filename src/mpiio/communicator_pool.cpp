#include "mpiio/communicator_pool.h"

#include <map>
#include <mutex>

#include "mpiio/error.h"

namespace ldfs::mpiio {
namespace {

constexpr int kMaxTag = 32'767;  // The least MPI_TAG_UB that the standard allows.

struct Entry {
  std::weak_ptr<const MPI_Comm> duplicate;
  // Tags are not reused, because another rank may still be closing a file that rank 0 has closed.
  int next_tag = kTagsPerFile;
};

struct Pool {
  std::mutex mutex;
  std::map<uint64_t, Entry> entries;
};

// Never destroyed, because HDF5 closes its files in an exit handler.
Pool& pool = *new Pool;

std::shared_ptr<const MPI_Comm> find_duplicate(uint64_t id) {
  const std::scoped_lock lock(pool.mutex);
  const auto found = pool.entries.find(id);
  return found == pool.entries.end() ? nullptr : found->second.duplicate.lock();
}

std::shared_ptr<const MPI_Comm> create_duplicate(MPI_Comm original, uint64_t id) {
  MPI_Comm handle = MPI_COMM_NULL;
  check_result(PMPI_Comm_dup(original, &handle));
  PMPI_Comm_set_errhandler(handle, MPI_ERRORS_ARE_FATAL);
  const std::shared_ptr<const MPI_Comm> duplicate(new MPI_Comm(handle), [](MPI_Comm* pointer) {
    PMPI_Comm_free(std::unique_ptr<MPI_Comm>(pointer).get());
  });
  const std::scoped_lock lock(pool.mutex);
  std::erase_if(pool.entries, [](const auto& entry) { return entry.second.duplicate.expired(); });
  pool.entries[id] = {duplicate};
  return duplicate;
}

}  // namespace

TagAssignment assign_tags(MPI_Comm original) {
  const std::scoped_lock lock(pool.mutex);
  for (auto& [id, entry] : pool.entries) {
    const std::shared_ptr<const MPI_Comm> duplicate = entry.duplicate.lock();
    if (!duplicate || entry.next_tag + kTagsPerFile > kMaxTag) continue;
    int comparison = MPI_UNEQUAL;
    PMPI_Comm_compare(original, *duplicate, &comparison);
    if (comparison != MPI_CONGRUENT) continue;
    entry.next_tag += kTagsPerFile;
    return {id, entry.next_tag - kTagsPerFile};
  }
  return {};
}

CommunicatorShare acquire_communicator(MPI_Comm original, TagAssignment assignment,
                                       uint64_t new_id) {
  if (assignment.duplicate_id != 0) {
    // Another thread may have closed the last file that used it.
    std::shared_ptr<const MPI_Comm> duplicate = find_duplicate(assignment.duplicate_id);
    int is_usable = duplicate ? 1 : 0;
    check_result(PMPI_Allreduce(MPI_IN_PLACE, &is_usable, 1, MPI_INT, MPI_MIN, original));
    if (is_usable != 0) return {std::move(duplicate), assignment.first_tag};
  }
  return {create_duplicate(original, new_id)};
}

}  // namespace ldfs::mpiio
